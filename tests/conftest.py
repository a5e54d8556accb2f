"""End-to-end tests: stock clients against the real program. `make test` runs them.

Most tests share one cluster and are kept apart as users are, by a tenant each. A test that stops or
breaks nodes starts a cluster of its own.
"""

import os
import shutil
import tempfile
from contextlib import suppress
from pathlib import Path

import pytest
from playwright.sync_api import expect, sync_playwright

pytest.register_assert_rewrite("harness")

from harness import RUNTIMES, Cluster, Machines, exclusively, require
from harness.cluster import SHARED_TENANTS
from harness.garage import running_garage
from harness.stalls import stalling

# Their tests take minutes, and by their names would begin when the other processes have nothing left to do.
SLOWEST_FILES = {"test_terraform.py", "test_upgrades.py"}


def pytest_addoption(parser):
    parser.addoption("--stalls", action="store_true", help="pause nodes at random, as a busy machine does")


def pytest_configure(config):
    # xdist's processes inherit this, and so find the shared cluster and what has been built.
    if not hasattr(config, "workerinput"):
        os.environ["LANTERNFISH_TEST_DIR"] = folder = tempfile.mkdtemp(prefix="lanternfish-test-")
        os.chmod(folder, 0o755)


@pytest.hookimpl(wrapper=True)
def pytest_runtestloop(session):
    if hasattr(session.config, "workerinput") or not session.config.getoption("stalls"):
        return (yield)
    with stalling(Path(os.environ["LANTERNFISH_TEST_DIR"])):
        return (yield)


def pytest_collection_modifyitems(items):
    items.sort(key=lambda item: item.path.name not in SLOWEST_FILES)


def pytest_runtest_logreport(report):
    """pytest prints failures only at its end, which a run that is cut short never reaches."""
    if report.failed and "PYTEST_XDIST_WORKER" not in os.environ:
        with suppress(OSError), Path(os.environ["LANTERNFISH_TEST_DIR"], "failures.txt").open("a") as file:
            print(report.nodeid, report.longreprtext, "", sep="\n", file=file)


def pytest_sessionfinish(session, exitstatus):
    if hasattr(session.config, "workerinput"):
        return
    folder = Path(os.environ["LANTERNFISH_TEST_DIR"])
    for description in folder.glob("*/machine.json"):
        Cluster(description.parent).discard()
    if exitstatus == pytest.ExitCode.TESTS_FAILED:
        print(f"\nThe clusters' logs are kept in {folder}")
    else:
        shutil.rmtree(folder)


@pytest.fixture(scope="session")
def cluster():
    """The shared cluster, of the default size. Leave its nodes alone."""
    with exclusively("shared") as folder:
        cluster = Cluster(folder)
        if not (folder / "cluster.json").exists():
            cluster.up()
    return cluster


@pytest.fixture(autouse=True)
def suspend_the_tests_tenants():
    """Or the shared cluster would keep every test's templates, until they took half of the machine's pids."""
    SHARED_TENANTS.clear()
    yield
    for tenant in SHARED_TENANTS:
        tenant.cluster.cli("tenant", "suspend", tenant.name, check=False)


@pytest.fixture
def own_cluster(tmp_path):
    """Starts a cluster for this test alone, given more flags for `lanternfish up`. It stops before `tmp_path` is removed."""
    yield from clusters()


@pytest.fixture(scope="module")
def module_cluster():
    """The same for a whole file, which should be an `xdist_group` so that one process runs it."""
    yield from clusters()


def clusters():
    started = []

    def start(*flags, **options):
        folder = Path(tempfile.mkdtemp(prefix="own-", dir=os.environ["LANTERNFISH_TEST_DIR"]))
        folder.chmod(0o755)
        started.append(Cluster(folder))
        return started[-1].up(*flags, **options)

    yield start
    for cluster in started:
        cluster.discard()


@pytest.fixture
def garage():
    """An S3 store for `own_cluster(garage.flag)`. Name it first, so that the cluster stops within its network."""
    with running_garage() as garage:
        yield garage


@pytest.fixture
def machines(tmp_path):
    """Several machines, told apart by their loopback addresses, and not yet configured."""
    machines = Machines(Path(tempfile.mkdtemp(prefix="machines-", dir=os.environ["LANTERNFISH_TEST_DIR"])))
    yield machines
    machines.discard()


@pytest.fixture
def tenant(cluster):
    return cluster.new_tenant()


@pytest.fixture
def client(tenant):
    """The tenant's boto3 Lambda client. It never retries, and checks every answer against the API's model."""
    return tenant.client


@pytest.fixture
def page():
    """A tab of headless Chromium, in which `*.test` is this machine but, as on plain HTTP, not trusted.

    The test fails if a script throws, or if the page breaks its own security policy.
    """
    require("chromium")
    expect.set_options(timeout=60_000)
    with sync_playwright() as playwright:
        names = "--host-resolver-rules=MAP *.test 127.0.0.1"
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"), args=[names])
        page = browser.new_page(ignore_https_errors=True)
        faults = []
        page.on("pageerror", lambda error: faults.append(error.stack))
        page.on("console", lambda line: "Security Policy" in line.text and faults.append(line.text))
        yield page
    assert not faults


@pytest.fixture(params=RUNTIMES)
def runtime(request):
    return request.param
