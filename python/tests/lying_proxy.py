"""A mock node on loopback that forwards to a real one, and edits the lines of its responses."""

import contextlib
import socket
import socketserver
import threading
from collections.abc import Callable, Iterable, Iterator
from urllib.parse import urlsplit

EditLine = Callable[[bytes], Iterable[bytes]]
"""Return the lines to send instead of a line of a response."""


@contextlib.contextmanager
def start_proxy(node_url: str, edit_line: EditLine) -> Iterator[str]:
    """Yield the mock's URL. It speaks HTTP/1.0 to the node, whose bodies then have no framing."""

    class RequestHandler(socketserver.StreamRequestHandler):
        disable_nagle_algorithm = True

        def handle(self) -> None:
            address = ("127.0.0.1", urlsplit(node_url).port)
            with contextlib.suppress(OSError), socket.create_connection(address) as node:
                lines = [self.rfile.readline().replace(b"HTTP/1.1", b"HTTP/1.0")]
                while lines[-1].strip():
                    lines.append(self.rfile.readline())
                sizes = [int(line.split(b":")[1]) for line in lines if line.lower().startswith(b"content-length:")]
                node.sendall(b"".join(lines) + self.rfile.read(sum(sizes)))
                with node.makefile("rb") as response:
                    for line in response:
                        self.wfile.writelines(edit_line(line))

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), RequestHandler) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()
