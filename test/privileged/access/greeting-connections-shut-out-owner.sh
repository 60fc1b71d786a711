#!/bin/bash
# Another user's program with no credentials, such as a TLS scanner that leaks its sockets, keeps 1,900 connections to each port of the leader.
# Each has sent a ClientHello, and then nothing. The agents may open 1,024 files. (With 4,096 it takes 4,500 connections.)
# Wrong: each holds a place for 2 s from the answer, so the job's own time out in the queue behind them. Saves are missed, and `kedge halt` finds no leader.
# Right (promise 10): the job saves on, and obeys its owner. With CONTROL=1 there are only a few.
. "$(dirname "$0")/../../lib/lib.sh" agents
as=(prlimit --nofile=1024:1024)
agent n0 r0 A --nodes 2; agent n1 r1 A --nodes 2; up 2
OPTIONAL=1 TRY=20 launch out "n0 n1" r1 durable "await$T/open" $(seq -f 't%g sleep1' 2 11) "await$T/never"
await said out "durable step 1"
leader=$(ask status "j['leader']")
addresses=$(ss -ltnpH | awk "/pid=${pid[$leader]},/ { print \$4 }")
[ -n "$addresses" ] || no_setup "no port"
cat >idle.py <<'END'
import selectors, socket, ssl, sys
out = ssl.MemoryBIO()
try: ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), out, server_hostname="x").do_handshake()
except ssl.SSLWantReadError: hello = out.read()
held = selectors.DefaultSelector()
def call(address):
    s = socket.create_connection(address.split(":")); s.send(hello)
    held.register(s, selectors.EVENT_READ, address)
for address in sys.argv[2:] * int(sys.argv[1]):
    call(address)
print("open", flush=True)
while True:
    for closed, _ in held.select():
        try:
            if closed.fileobj.recv(65536): continue
        except OSError: pass
        held.unregister(closed.fileobj); closed.fileobj.close(); call(closed.data)
END
prlimit --nofile=4096:4096 setpriv --reuid 61802 --regid 61802 --clear-groups python3 -S idle.py "$(control && echo 2 || echo 1900)" $addresses >idle &
await test -s idle; touch open
decided() { said out missed || said out "saved step 11"; }
within 100 decided || wrong "the job stands still"
op_limit=60; op halt >halt 2>&1; halted=$?
! said out missed || wrong "$(grep -m1 '^rank 0 missed' out | cut -c1-120); kedge halt gave $halted: $(cat halt)"
[ $halted = 0 ] || wrong "kedge halt gave $halted: $(cat halt)"
right "the job saves on, and takes the halt"
