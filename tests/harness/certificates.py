import select
import socket
import ssl
import threading
from contextlib import contextmanager, suppress
from socketserver import BaseRequestHandler, ThreadingTCPServer

import urllib3

from .support import run


def make_certificate(folder, domain, is_authority=False):
    """The path of a file with a self-signed certificate and its key. `openssl req -x509` makes an authority's, unless told not to."""
    certificate, key = folder / f"{domain}.pem", folder / f"{domain}.key"
    request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=shop -addext".split()
    name = f"subjectAltName={'IP' if domain[-1].isdigit() else 'DNS'}:{domain}"
    mark = f"basicConstraints=CA:{'TRUE' if is_authority else 'FALSE'}"
    run("openssl", *request, name, "-addext", mark, "-out", certificate, "-keyout", key)
    certificate.write_text(certificate.read_text() + key.read_text())
    return certificate


@contextmanager
def behind_tls(url, certificate):
    """Gives the URL of a proxy on the loopback, which takes TLS off before a plain server."""
    context, url = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), urllib3.util.parse_url(url)
    context.load_cert_chain(certificate)

    class Handler(BaseRequestHandler):
        def handle(self):
            with suppress(OSError), context.wrap_socket(self.request, server_side=True) as near:
                with socket.create_connection((url.host, url.port)) as far:
                    other = {near: far, far: near}
                    while True:
                        for end in [near] if near.pending() else select.select([near, far], [], [])[0]:
                            if not (data := end.recv(1 << 16)):
                                return
                            other[end].sendall(data)

    with ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"https://127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


def browse_securely(cluster, domain, certificate, method, path, body=None, headers=None):
    """Calls the first front-end as if the domain's address were its own. Only `certificate` is trusted."""
    port = urllib3.util.parse_url(cluster.endpoints[0]).port
    with urllib3.HTTPSConnectionPool(
        "127.0.0.1", port, ca_certs=str(certificate), server_hostname=domain
    ) as pool:
        return pool.request(
            method, path, body=body, headers={"Host": domain} | (headers or {}), retries=False, timeout=60
        )
