#!/bin/bash
# Something with no credentials, such as a monitor that leaks its sockets, opens more connections to an agent than that has descriptors.
# Wrong: the agent accepts them all, and then can open no file. The job's checkpoints are skipped.
# Right (promise 10): the job saves on.
# With CONTROL=1 there are only a few.
. "$(dirname "$0")/../../lib/lib.sh" agents
as=(prlimit --nofile=300:300)
agent n0 r0 A --nodes 1; up 1
launch first n0 10 "await$T/open" 20 durable
await said first "saved step 10"
addresses=$(ss -ltnpH | awk "/pid=${pid[n0]},/ { print \$4 }")
[ -n "$addresses" ] || no_setup "no port"
python3 -S - "$(control && echo 2 || echo 200)" $addresses <<'END' &
import signal, socket, sys, time
held = [socket.create_connection(address.split(":")) for address in sys.argv[2:] for _ in range(int(sys.argv[1]))]
time.sleep(1)  # for the agent to accept them
open("open", "w").close()
signal.pause()
END
await test -e open
ended || wrong "$(cat first)"
right "the job saves on"
