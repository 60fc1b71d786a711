#!/usr/bin/env python3
"""Time plain TCP on the links that a save uses. Run it on every host, with the same --at.

    transfer.py --at "$(date -d 12:00 +%s)" c021 c021 c022

It sends --bytes to each host that is named, all at once, and takes what others send until --stay is over.
"""

import argparse
import socket
import socketserver
import threading
import time
from concurrent.futures import ThreadPoolExecutor

BLOCK = 1 << 20


class Sink(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        block = bytearray(BLOCK)
        while self.request.recv_into(block):
            pass


class Server(socketserver.ThreadingTCPServer):
    allow_reuse_address = daemon_threads = True
    request_queue_size = 128


def send(host: str, port: int, size: int) -> float:
    """Return the time at which the host had all the bytes."""
    block = memoryview(bytes(BLOCK))
    with socket.create_connection((host, port)) as link:
        for left in range(size, 0, -BLOCK):
            link.sendall(block[:left])
        link.shutdown(socket.SHUT_WR)
        link.recv(1)
    return time.time()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--at", type=float, required=True, help="when to start, in seconds since 1970")
    parser.add_argument("--bytes", type=float, default=200e6, help="for each host that is named (default 200e6)")
    parser.add_argument("--stay", type=float, default=60, help="seconds after --at (default 60)")
    parser.add_argument("--port", type=int, default=7399)
    parser.add_argument("hosts", nargs="*")
    args = parser.parse_args()
    if args.at < time.time():
        parser.error("--at is past; leave time for every host to start")
    with Server(("", args.port), Sink) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        time.sleep(max(0, args.at - time.time()))
        with ThreadPoolExecutor(max(1, len(args.hosts))) as pool:
            ends = list(pool.map(lambda host: send(host, args.port, int(args.bytes)), args.hosts))
        if ends:
            print(f"{max(ends) - args.at:.2f} s", flush=True)
        time.sleep(max(0, args.at + args.stay - time.time()))


if __name__ == "__main__":
    main()
