"""A home that stores whatever it is sent."""

import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest


class Store(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self):
        request, receipts = self.rfile.read(int(self.headers["content-length"])), []
        if b"refused" in request:
            return self.answer(400, {"error": "bad_request"})
        for event in json.loads(request):
            self.server.stored.append(event["data"])
            seq = len(self.server.stored)
            receipts.append({"topic": "a/b", "seq": seq, "cursor": f"e-{seq}", "duplicate": False})
        self.answer(200, receipts)

    def answer(self, status, content):
        body = json.dumps(content).encode()
        self.send_response_only(status)
        self.send_header("content-length", len(body))
        self.end_headers()
        self.wfile.write(body)


@pytest.fixture
def home():
    with ThreadingHTTPServer(("127.0.0.1", 0), Store) as server:
        server.stored, server.url = [], f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        yield server
        server.shutdown()
