"""vanish.py PORT COUNT TOPIC: opens event streams, which then fall silent without closing."""

import ctypes
import socket
import struct
import sys

SO_ATTACH_FILTER = 26
RETURN_NOTHING = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))


def open_stream(port: int, topic: str) -> socket.socket:
    stream = socket.create_connection(("127.0.0.1", port))
    stream.sendall(f"GET /v1/events?topic={topic} HTTP/1.1\r\nhost: 127.0.0.1\r\n\r\n".encode())
    answer = stream.recv(4096)
    if not answer.startswith(b"HTTP/1.1 200"):
        sys.exit(f"a stream was refused: {answer!r}")
    return stream


streams = [open_stream(int(sys.argv[1]), sys.argv[3]) for _ in range(int(sys.argv[2]))]
# The kernel drops each packet for these sockets before TCP can acknowledge it.
drop_all = struct.pack("HP", 1, ctypes.addressof(RETURN_NOTHING))
for stream in streams:
    stream.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, drop_all)
print("vanished", flush=True)
sys.stdin.read()
