#!/usr/bin/env python3
"""gateway.py HOST:PORT NAME passes S3's requests on to that server, and writes its own URL to NAME.url.

NAME.log gets a line for each request. These files set its faults:
  NAME.loses    it hangs up instead of giving the first answer to each write
  NAME.ignores  a conditional write that should fail seems to succeed
  NAME.expires  the session token in the file expires once three parts of an upload have passed
  NAME.holds    the third and later parts of an upload hang
"""

import hashlib
import http.client
import http.server
import sys
import time
from pathlib import Path

SERVER, NAME = sys.argv[1:]
lost: set[tuple[str | None, ...]] = set()
parts: list[str] = []


def fault(kind: str) -> Path:
    return Path(f"{NAME}.{kind}")


class Gateway(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def note(self, result: object) -> None:
        with fault("log").open("a") as log:
            log.write(f"{result} {self.command} {self.path}\n")

    def answer(self, status: int, headers: list[tuple[str, str]], body: bytes) -> None:
        self.note(status)
        self.send_response_only(status)
        for name, value in headers:
            if name.lower() not in ("content-length", "transfer-encoding", "connection"):
                self.send_header(name, value)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def has_expired(self) -> bool:
        token = self.headers["X-Amz-Security-Token"]
        return len(parts) >= 3 and fault("expires").exists() and fault("expires").read_text().strip() == token

    def relay(self) -> None:
        length = int(self.headers["Content-Length"] or 0)
        body = self.rfile.read(length)
        part = int(self.path.partition("partNumber=")[2].partition("&")[0] or 0)
        while part > 2 and fault("holds").exists():
            time.sleep(0.05)
        if len(body) < length:
            return
        if self.has_expired():
            self.answer(400, [], b"<Error><Code>ExpiredToken</Code><Message>It has expired.</Message></Error>")
            return
        server = http.client.HTTPConnection(SERVER)
        server.request(self.command, self.path, body, dict(self.headers))
        reply = server.getresponse()
        if part:
            parts.append(self.path)
        write = (self.command, self.path, self.headers["X-Amz-Meta-Kedge-Writer"])
        if self.command != "GET" and fault("loses").exists() and write not in lost:
            lost.add(write)
            self.note("lost")
            self.close_connection = True
        elif reply.status == 412 and fault("ignores").exists():
            self.answer(200, [("ETag", f'"{hashlib.md5(body).hexdigest()}"')], b"")
        else:
            self.answer(reply.status, reply.getheaders(), reply.read())
        server.close()


for verb in "GET", "PUT", "POST", "DELETE":
    setattr(Gateway, f"do_{verb}", Gateway.relay)
http.server.ThreadingHTTPServer.request_queue_size = 128
gateway = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Gateway)
fault("url").write_text(f"http://127.0.0.1:{gateway.server_port}")
gateway.serve_forever()
