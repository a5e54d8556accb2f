"""Runs pip so that it evaluates environment markers for the sandbox's Python: run_pip.py VERSION ARGUMENT...

pip's --python-version chooses wheels, but markers such as `python_version < "3.12"` are always evaluated for the
interpreter that runs pip. It has no option to change that.

Nor does it report the tools that it fetches and runs to build a package. So this names them on its standard input, which is a
socket, and goes on only if it gets an answer: before it fetches the ones that a build asks for, and again with all that they
depend on, before any of them runs. A build itself is given no index.
"""

import sys

# The current folder is the project, whose modules must not hide pip's or the standard library's.
sys.path = [folder for folder in sys.path if folder]

import importlib.metadata  # noqa: E402
import json  # noqa: E402
import os  # noqa: E402
import pathlib  # noqa: E402
import runpy  # noqa: E402
import socket  # noqa: E402
import tempfile  # noqa: E402

from pip._vendor.packaging import markers  # noqa: E402

version = sys.argv.pop(1)
# Workers may have any patch release. The first one needs the most backports, and they do no harm on later ones.
full_version = f"{version}.0"
environment = {
    **markers.default_environment(),
    "implementation_name": "cpython",
    "implementation_version": full_version,
    "platform_python_implementation": "CPython",
    "python_full_version": full_version,
    "python_version": version,
}
markers.default_environment = environment.copy

from pip._internal.build_env import BuildEnvironment  # noqa: E402
from pip._internal.req.req_install import InstallRequirement  # noqa: E402

deploy = socket.socket(fileno=os.dup(0))
# A prompt, as for a password, must not wait on the socket.
os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
load_pyproject_toml = InstallRequirement.load_pyproject_toml
users_settings = {name: os.environ.get(name, "") for name in ("PIP_NO_INDEX", "PIP_FIND_LINKS")}
# setuptools, for one, runs a pip of its own for what it finds missing.
NO_INDEX = {"PIP_NO_INDEX": "1", "PIP_FIND_LINKS": ""}
# Tools are installed by a second pip, which can't ask, and so must build nothing. It notes their names, since a wheel
# can overwrite its own as it is installed.
PIP_WITHOUT_BUILDS = """
import runpy, sys
from pip._internal.req.req_install import InstallRequirement
InstallRequirement.load_pyproject_toml = lambda it: sys.exit(f"{it} has to be built too, with tools that can't be checked")
install = InstallRequirement.install
def note_and_install(tool, *arguments, **options):
    with open(NAMES, "a") as names:
        print(tool.name, file=names)
    return install(tool, *arguments, **options)
InstallRequirement.install = note_and_install
runpy.run_module("pip", run_name="__main__", alter_sys=True)
"""
scratch = tempfile.TemporaryDirectory()
names_file = pathlib.Path(scratch.name, "names")
building = None


def ask(package, tools):
    """Returns whether tools may come from any index that pip has."""
    question = [str(package), package.unpacked_source_directory, list(tools)]
    deploy.sendall(json.dumps(question).encode() + b"\n")
    return (deploy.recv(1) or sys.exit(1)) == b"*"


def load_and_ask(package):
    global building
    building = package
    load_pyproject_toml(package)
    if not ask(package, package.pyproject_requires or []):
        with open(os.path.join(scratch.name, "without_builds.py"), "w") as script:
            script.write(f"NAMES = {str(names_file)!r}" + PIP_WITHOUT_BUILDS)
        modules = [it for name, it in sys.modules.items() if name.startswith("pip._internal.build_env")]
        if not any(hasattr(module, "get_runnable_pip") for module in modules):
            sys.exit(f"This pip can't check the tools that build {package}. Use pip 23 or later")
        for module in modules:
            module.get_runnable_pip = lambda: script.name
    os.environ.update(NO_INDEX)


def asking(install_requirements):
    def install(build, *arguments, **options):
        package = building
        ask(package, next(it for it in arguments if isinstance(it, (list, set))))
        os.environ.update(users_settings)
        names_file.write_text("")
        install_requirements(build, *arguments, **options)
        os.environ.update(NO_INDEX)
        folders = build.lib_dirs if hasattr(build, "lib_dirs") else build._lib_dirs
        names = [tool.metadata["Name"] for tool in importlib.metadata.distributions(path=folders)]
        ask(package, names + names_file.read_text().split())

    return install


InstallRequirement.load_pyproject_toml = load_and_ask
for kind in BuildEnvironment, *BuildEnvironment.__subclasses__():
    if "install_requirements" in vars(kind):
        kind.install_requirements = asking(kind.install_requirements)
runpy.run_module("pip", run_name="__main__", alter_sys=True)
