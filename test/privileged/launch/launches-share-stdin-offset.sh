#!/bin/bash
# A job's standard input is a file. Its first launch fails, and a process that still has its input, as a lingering launcher does, reads on after the relaunch.
# Wrong: the second launch misses what that process took, and finishes with other input.
# Right (launching.md): "Each launch reads standard input from the start". With CONTROL=1 nothing lingers.
. "$(dirname "$0")/../../lib/lib.sh" run
seq 3 >input
cat >lingerer.py <<'M'
import os, socket, sys, time
server = socket.create_server("socket", family=socket.AF_UNIX)
held = socket.recv_fds(server.accept()[0], 1, 1)[1][0]
while not os.path.exists("relaunched"):
    time.sleep(0.05)
os.read(held, int(sys.argv[1]))
M
cat >model.sh <<'M'
if [ "$KEDGE_LAUNCH" = 1 ]; then
  until python3 -c 'import socket; s = socket.socket(socket.AF_UNIX); s.connect("socket"); socket.send_fds(s, [b"."], [0])'; do sleep 0.05; done
  exit 1
fi
touch relaunched
until [ -e gone ]; do sleep 0.05; done
cat >got
M
{ python3 lingerer.py "$(control && echo 0 || echo 2)"; touch gone; } &
run -- sh model.sh <input || no_setup "status $?"
cmp input got || wrong "the second launch read: $(xargs <got)"
right "it read all of its input"
