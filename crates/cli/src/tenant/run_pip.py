"""Runs pip so that it evaluates environment markers for the sandbox's Python: run_pip.py VERSION ARGUMENT...

pip's --python-version chooses wheels, but markers such as `python_version < "3.12"` are always evaluated for the
interpreter that runs pip. It has no option to change that.
"""

import sys

# The current folder is the project, whose modules must not hide pip's or the standard library's.
sys.path = [folder for folder in sys.path if folder]

import runpy  # noqa: E402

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
runpy.run_module("pip", run_name="__main__", alter_sys=True)
