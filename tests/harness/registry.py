"""OCI images, and Debian's docker-registry to keep them in."""

import functools
import gzip
import hashlib
import io
import json
import shutil
import subprocess
import sys
import tarfile
import tempfile
from contextlib import contextmanager, nullcontext
from pathlib import Path

import urllib3

from .cluster import BINARY
from .netns import in_network
from .support import ROOT, exclusively, require, run

MANIFEST = "application/vnd.oci.image.manifest.v1+json"
INDEX = "application/vnd.oci.image.index.v1+json"
# AWS's base images start their runtime by these steps, with this configuration.
AWS_ENTRY_POINT = """#!/bin/sh
[ $# -eq 1 ] || { echo "entrypoint requires the handler name to be the first argument" >&2; exit 142; }
export _HANDLER="$1"
exec /var/runtime/bootstrap
"""
AWS_BOOTSTRAP = """#!/bin/sh
PYTHONPATH=$LAMBDA_RUNTIME_DIR exec python3.11 -m awslambdaric "$_HANDLER"
"""
AWS_CONFIG = {
    "Entrypoint": ["/lambda-entrypoint.sh"],
    "WorkingDir": "/var/task",
    "Env": ["PATH=/usr/bin:/bin", "LAMBDA_TASK_ROOT=/var/task", "LAMBDA_RUNTIME_DIR=/var/runtime"],
}


PRINTS_MEMINFO = """#include <fcntl.h>
#include <signal.h>
#include <time.h>
#include <unistd.h>
__attribute__((force_align_arg_pointer)) void _start(void) {
    static char text[4096];
    static timer_t timer;
    static struct sigevent silent = {.sigev_notify = SIGEV_NONE};
    static struct itimerspec never;
    if (timer_create(CLOCK_MONOTONIC, &silent, &timer) || timer_settime(timer, 0, &never, 0)) _exit(2);
    _exit(write(open("/dev/stdout", O_WRONLY), text, read(open("/proc/meminfo", O_RDONLY), text, sizeof text)) <= 0);
}
"""


def layer_of(files, compression=1):
    """`{path: content}`, where a pair stands for an entry's type and where it leads."""
    buffer = io.BytesIO()
    with tarfile.open(fileobj=buffer, mode="w") as archive:
        for path, content in files.items():
            entry = tarfile.TarInfo(path)
            if isinstance(content, tuple):
                (entry.type, entry.linkname), content = content, b""
            content = content.encode() if isinstance(content, str) else content
            entry.size, entry.mode = len(content), 0o755
            archive.addfile(entry, io.BytesIO(content))
    return gzip.compress(buffer.getvalue(), compresslevel=compression, mtime=0)


@functools.cache
def base_layer():
    """A shell, curl and Python 3.11."""
    (archive,) = BINARY.with_name("runtimes").glob("provided.al2023-*")
    return archive.read_bytes()


@functools.cache
def aws_layers():
    """Laid out as AWS's Python image is, with AWS's own runtime interface client."""
    with exclusively("awslambdaric") as folder:
        if not folder.exists():
            wheel = "--only-binary", ":all:", "--python-version", "3.11", "--no-compile"
            run(sys.executable, "-m", "pip", "install", *wheel, "--target", folder, "awslambdaric==3.1.1")
    files = (path for path in folder.rglob("*") if path.is_file())
    files = {f"var/runtime/{path.relative_to(folder)}": path.read_bytes() for path in files}
    scripts = {"lambda-entrypoint.sh": AWS_ENTRY_POINT, "var/runtime/bootstrap": AWS_BOOTSTRAP}
    return base_layer(), layer_of(files | scripts)


@functools.cache
def old_glibc_layer():
    """glibc 2.17, and at /main a program for it that sets a timer and prints /proc/meminfo on /dev/stdout. It is None without micromamba."""
    if not shutil.which("micromamba"):
        return None
    with tempfile.TemporaryDirectory() as scratch:
        prefix, source = Path(scratch, "glibc"), Path(scratch, "main.c")
        channel = "--override-channels", "--channel", "conda-forge"
        run(
            "micromamba",
            "create",
            "--yes",
            "--no-deps",
            *channel,
            "--prefix",
            prefix,
            "sysroot_linux-64=2.17",
        )
        libraries = prefix / "x86_64-conda-linux-gnu/sysroot/lib64"
        source.write_text(PRINTS_MEMINFO)
        names = "ld-linux-x86-64.so.2", "libc.so.6", "libdl.so.2", "librt.so.1", "libpthread.so.0"
        run("cc", "-nostdlib", "-o", prefix / "main", source, *(libraries / name for name in names))
        files = {f"lib64/{name}": libraries / name for name in names} | {"main": prefix / "main"}
        return layer_of({name: path.read_bytes() for name, path in files.items()})


@functools.cache
def aws_java_layers():
    """Our image for Java, but with the client as AWS publishes it."""
    (archive,) = BINARY.with_name("runtimes").glob("java21-*")
    client = (ROOT / "runtimes/images/locks/java-client.lock").read_text().split()[2]
    with tempfile.TemporaryDirectory() as scratch:
        copy = "org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy"
        run("mvn", "--batch-mode", copy, f"-Dartifact={client}", "-DoutputDirectory=.", cwd=scratch)
        (jar,) = Path(scratch).glob("*.jar")
        return archive.read_bytes(), layer_of({f"var/runtime/lib/{jar.name}": jar.read_bytes()})


def describe(blob, media_type="application/vnd.oci.image.layer.v1.tar+gzip"):
    return {
        "mediaType": media_type,
        "digest": f"sha256:{hashlib.sha256(blob).hexdigest()}",
        "size": len(blob),
    }


def manifest_of(layers, config=b"{}"):
    config = describe(config, "application/vnd.oci.image.config.v1+json")
    layers = [describe(layer) for layer in layers]
    return json.dumps(
        {"schemaVersion": 2, "mediaType": MANIFEST, "config": config, "layers": layers}
    ).encode()


class Registry:
    def __init__(self, address, folder, certificate, login):
        self.address, self.folder = address, folder
        self.url = f"{'https' if certificate else 'http'}://{address}/v2"
        self.headers = urllib3.make_headers(basic_auth=login)
        retries = urllib3.Retry(connect=100, backoff_factor=0.05, backoff_max=1)
        self.call = urllib3.PoolManager(retries=retries, ca_certs=certificate, headers=self.headers).request

    def push(self, name, *layers, architecture="amd64", **config):
        """`name` is REPOSITORY:TAG. Returns the image's URI, and notes its manifest as `last`."""
        config = json.dumps({"os": "linux", "architecture": architecture, "config": config}).encode()
        blobs = f"{self.url}/{name.split(':')[0]}/blobs"
        for blob in *layers, config:
            digest = describe(blob)["digest"]
            if self.call("HEAD", f"{blobs}/{digest}").status != 200:
                upload = self.call("POST", f"{blobs}/uploads/").headers["Location"]
                assert self.call("PUT", f"{upload}&digest={digest}", body=blob).status == 201
        return self.put_manifest(name, manifest_of(layers, config), MANIFEST)

    def put_manifest(self, name, manifest, media_type):
        url, headers = f"{self.url}/{name.replace(':', '/manifests/')}", {"Content-Type": media_type}
        assert self.call("PUT", url, body=manifest, headers=self.headers | headers).status == 201
        self.last = describe(manifest, media_type)
        return f"{self.address}/{name}"


@contextmanager
def running_registry(address, folder, machine=None, certificate=None, login=None, htpasswd=None):
    require("docker-registry")
    folder.mkdir()
    settings = {"version": "0.1", "storage": {"filesystem": {"rootdirectory": str(folder)}}}
    settings |= {"http": {"addr": address}, "log": {"level": "error", "accesslog": {"disabled": True}}}
    if certificate:
        settings["http"]["tls"] = {"certificate": str(certificate), "key": str(certificate)}
    if htpasswd:
        (folder / "htpasswd").write_text(htpasswd)
        settings["auth"] = {"htpasswd": {"realm": "test", "path": str(folder / "htpasswd")}}
    (folder / "registry.yml").write_text(json.dumps(settings))
    with in_network(machine) if machine else nullcontext():
        process = subprocess.Popen(
            ["docker-registry", "serve", folder / "registry.yml"], stderr=subprocess.DEVNULL
        )
    with process:
        try:
            yield Registry(address, folder, certificate, login)
        finally:
            process.kill()
    shutil.rmtree(folder)
