"""Runs pip so that it evaluates environment markers for the sandbox's Python: run_pip.py VERSION ARGUMENT...

pip's --python-version chooses wheels, but markers such as `python_version < "3.12"` are always evaluated for the
interpreter that runs pip. It has no option to change that.

Nor does it report the tools that it fetches and runs to build a package. So before each build this names them on its
standard input, which is a socket, and goes on only if it gets an answer.
"""

import sys

# The current folder is the project, whose modules must not hide pip's or the standard library's.
sys.path = [folder for folder in sys.path if folder]

import json  # noqa: E402
import os  # noqa: E402
import runpy  # noqa: E402
import socket  # noqa: E402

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

from pip._internal.req.req_install import InstallRequirement  # noqa: E402

deploy = socket.socket(fileno=os.dup(0))
# A prompt, as for a password, must not wait on the socket.
os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
load_pyproject_toml = InstallRequirement.load_pyproject_toml


def load_and_ask(package):
    load_pyproject_toml(package)
    question = [str(package), package.unpacked_source_directory, package.pyproject_requires or []]
    deploy.sendall(json.dumps(question).encode() + b"\n")
    if not deploy.recv(1):
        sys.exit(1)


InstallRequirement.load_pyproject_toml = load_and_ask
runpy.run_module("pip", run_name="__main__", alter_sys=True)
