"""Runtimes and libraries are told how much memory and CPU their sandbox has."""

import pytest
from harness import zip_of

GARBAGE = """exports.handler = async () => {
  const kept = [];
  for (let i = 0; i < 500; i++) {
    kept.push(Array.from({ length: 20000 }, (_, j) => ({ j, text: "a" + j })));
    if (kept.length > 8) kept.shift();
  }
  return "survived";
};"""
HEAP_LIMIT = 'exports.handler = async () => require("v8").getHeapStatistics().heap_size_limit / 2 ** 20;'
THREADS = """import os
def handler(event, context):
    return [int(os.environ.get(name + "_NUM_THREADS", 0)) for name in ("OMP", "OPENBLAS", "MKL")]
"""


def test_node_collects_garbage_before_it_runs_out_of_memory(tenant):
    tenant.deploy(runtime="nodejs20.x", code=zip_of({"index.js": GARBAGE}), MemorySize=128)
    assert tenant.invoke().result == "survived"


@pytest.mark.parametrize("options, limit_mb", [("", 496), ("--max_old_space_size=200", 248)])
def test_nodes_heap_fits_the_memory_unless_the_tenant_sizes_it(options, limit_mb, tenant):
    settings = {"MemorySize": 512, "Environment": {"Variables": {"NODE_OPTIONS": options}}}
    tenant.deploy(runtime="nodejs20.x", code=zip_of({"index.js": HEAP_LIMIT}), **settings)
    assert tenant.invoke().result == limit_mb


@pytest.mark.parametrize("options", ["", "--no-addons"])
def test_node_echoes_events_around_the_size_of_its_buffer_with_or_without_addons(options, tenant):
    code = zip_of({"index.js": "exports.handler = async (event) => event"})
    tenant.deploy(runtime="nodejs20.x", code=code, Environment={"Variables": {"NODE_OPTIONS": options}})
    for length in [0, *range(16_384 - 80, 16_384 + 1), 1_000_000, 1]:
        event = {"é": "x" * length}
        assert tenant.invoke(event=event).result == event


@pytest.mark.parametrize(
    "memory_mb, variables, threads",
    [
        (128, {}, [1, 1, 1]),
        (3008, {}, [2, 2, 2]),
        (128, {"OMP_NUM_THREADS": "3", "MKL_NUM_THREADS": "5"}, [3, 3, 5]),
    ],
)
def test_numerical_libraries_get_a_thread_for_each_core_of_the_sandbox(memory_mb, variables, threads, tenant):
    tenant.deploy(
        code=zip_of({"index.py": THREADS}), MemorySize=memory_mb, Environment={"Variables": variables}
    )
    assert tenant.invoke().result == threads
