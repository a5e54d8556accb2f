"""A command treats an answer that breaks off like one that never came."""

from http.server import BaseHTTPRequestHandler, HTTPServer
from threading import Thread


class BreaksOff(BaseHTTPRequestHandler):
    def do_GET(self):
        self.rfile.read(int(self.headers.get("content-length", 0)))
        self.wfile.write(b"HTTP/1.1 200 OK\r\ncontent-length: 100\r\n\r\n{")

    do_POST = do_PUT = do_GET


def test_a_read_is_out_of_reach_and_a_change_is_in_doubt(tenant):
    with HTTPServer(("127.0.0.1", 0), BreaksOff) as server:
        Thread(target=server.serve_forever, daemon=True).start()
        tenant.env["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{server.server_port}"
        read, change = tenant.cli("list", check=False), tenant.cli("limit", "shop", 1, check=False)
        server.shutdown()

    assert read.returncode == 6
    assert "may or may not have worked" in change.stderr
