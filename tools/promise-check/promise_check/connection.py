"""A persistent HTTPS connection to one node. It never retries, so every attempt is visible to the recorder."""

import contextlib
import http.client
import json
import socket
import ssl
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import Any

from .federation import Node, get_roster_file, record_applied_roster

# Values of `status` for a request without an HTTP response.
NOT_SENT = -1
NO_RESPONSE = 0
TRANSPORT_ERRORS = (OSError, http.client.HTTPException)
SOCKET_TIMEOUT_SECONDS = 5


@dataclass
class Response:
    status: int
    content: bytes = b""
    # The names are in lower case.
    headers: dict[str, str] = field(default_factory=dict)

    @cached_property
    def body(self) -> dict[str, Any]:
        return dict(json.loads(self.content or b"{}"))

    def parse_lines(self) -> list[dict[str, Any]]:
        return [json.loads(line) for line in self.content.splitlines()]


class Connection:
    def __init__(self, federation: Path, node: Node) -> None:
        self.node = node
        self.token = (federation / node.name / "publish.token").read_text().strip()
        context = ssl.create_default_context(cafile=federation / "ca.pem")
        self.https = http.client.HTTPSConnection(
            node.host, node.api_port, timeout=SOCKET_TIMEOUT_SECONDS, context=context
        )

    def open_response(
        self, path: str, body: bytes | None = None, headers: dict[str, str] | None = None, method: str = "POST"
    ) -> http.client.HTTPResponse:
        all_headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json", **(headers or {})}
        self.https.request("GET" if body is None else method, path, body, all_headers)
        return self.https.getresponse()

    def send_request(self, path: str, body: bytes | None = None, headers: dict[str, str] | None = None) -> Response:
        failure_status = NOT_SENT
        try:
            if self.https.sock is None:
                self.https.connect()
            failure_status = NO_RESPONSE
            response = self.open_response(path, body, headers)
            fields = {name.lower(): value for name, value in response.headers.items()}
            return Response(response.status, response.read(), fields)
        except TRANSPORT_ERRORS:
            self.https.close()
            return Response(failure_status)

    def stream_lines(self, path: str, body: bytes | None = None) -> Iterator[dict[str, Any]]:
        """The last item is {"error": {"status": status}} after an error, and has status 200 at a clean end."""
        try:
            response = self.open_response(path, body)
            partial_line = b""
            # Unlike readline, read1 raises IncompleteRead for a truncated chunked body.
            while response.status == 200 and (chunk := response.read1(1 << 20)):
                *lines, partial_line = (partial_line + chunk).split(b"\n")
                for line in map(json.loads, lines):
                    yield line
                    if "error" in line:
                        return
            yield {"error": {"status": response.status}}
        except TRANSPORT_ERRORS:
            return
        finally:
            self.https.close()

    def apply_roster(self, federation: Path, version: int) -> None:
        roster, start = get_roster_file(federation, version).read_bytes(), time.time()
        response = self.open_response("/v1/roster", roster, {"Content-Type": "application/octet-stream"}, "PUT")
        body = response.read()
        if response.status != 200:
            raise RuntimeError(f"{self.node.name} refused roster version {version}: {response.status} {body!r}")
        record_applied_roster(federation, start, version, self.node)

    def interrupt_read(self) -> None:
        """Unblocks another thread's read. A host that loses power does not close its connections."""
        if (tls_socket := self.https.sock) is not None:
            with contextlib.suppress(OSError):
                socket.socket.shutdown(tls_socket, socket.SHUT_RDWR)
