"""Asks `kedge read`. Arrays hold no connection, so they are safe to use across threads, forks and pickles."""

from __future__ import annotations

import atexit
import contextlib
import json
import os
import select
import shutil
import socket
import subprocess
from typing import Any, NamedTuple

from ._errors import DeniedError, Error, InvalidError, LostError, NoRoomError, ResourceError, UnsafeError

# By the statuses of `kedge help exit-status`.
_ERRORS = {"2": InvalidError, "7": LostError, "9": NoRoomError, "10": DeniedError, "11": UnsafeError}
# In the background, so that the program's own os.wait never gets it. Its status is the last line of its errors.
_COMMAND = "{ kedge read <&1; printf '\\n%s' $? >&2; } &"


class Answer(NamedTuple):
    text: bytes
    files: list[int]


class _Server:
    """A process that ends by itself after an error, a large slice, or a second with no request."""

    def __init__(self) -> None:
        self.owner = os.getpid(), dict(os.environ)
        if not shutil.which("kedge"):
            raise ResourceError("cannot run the kedge command; add Kedge's bin directory to PATH")
        self._socket, theirs = socket.socketpair()
        self._errors, errors = socket.socketpair()
        for end in self._socket, theirs, self._errors, errors:
            end.setblocking(True)  # whatever the program's default timeout
        try:
            with theirs, errors:
                subprocess.run(["/bin/sh", "-c", _COMMAND], stdout=theirs.fileno(), stderr=errors.fileno())
        except OSError as error:
            self.close()
            raise ResourceError(f"cannot run the kedge command ({error})") from None

    def ask(self, request: dict[str, Any]) -> Answer:
        """Afterwards the server is idle, or closed if anything went wrong, so no request gets another's answer."""
        try:
            answer = self._exchange(request)
        except BaseException:
            self.close()
            raise
        _idle.append(self)
        return answer

    def _exchange(self, request: dict[str, Any]) -> Answer:
        text, said = bytearray(), bytearray()
        ends = select.poll()
        for end in self._socket, self._errors:
            ends.register(end, select.POLLIN)
        with contextlib.suppress(ConnectionError):
            self._socket.sendall(json.dumps(request).encode(), socket.MSG_NOSIGNAL)
            while True:
                if self._socket.fileno() in dict(ends.poll()):
                    piece, files, _, _ = socket.recv_fds(self._socket, 1 << 16, 1)
                    text += piece
                    if files or piece.endswith(b"\n"):
                        return Answer(bytes(text), files)
                    if piece == b"\0":
                        raise ResourceError("this process has no file descriptor left for a slice; raise `ulimit -n`")
                else:
                    piece = self._errors.recv(1 << 16)
                    said += piece
                if not piece:
                    break
        while piece := self._errors.recv(1 << 16):
            said += piece
        message, _, status = said.decode(errors="replace").rpartition("\n")
        message = message.strip().removeprefix("kedge: ")
        raise _ERRORS.get(status, ResourceError)(message or f"`kedge read` ended with {status or 'a signal'}")

    def close(self) -> None:
        self._socket.close()
        self._errors.close()


_idle: list[_Server] = []


def ask(request: dict[str, Any]) -> Answer:
    """Uses an idle server if there is one. It may have ended, so only a new one's error counts."""
    with contextlib.suppress(IndexError):
        while True:
            server = _idle.pop()
            if server.owner != (os.getpid(), dict(os.environ)):
                server.close()
                continue
            with contextlib.suppress(Error):
                return server.ask(request)
    return _Server().ask(request)


def _close_idle() -> None:
    while _idle:
        _idle.pop().close()


atexit.register(_close_idle)
os.register_at_fork(after_in_child=_close_idle)
