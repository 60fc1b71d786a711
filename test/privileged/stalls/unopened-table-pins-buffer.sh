#!/bin/bash
# An agent has the --memory of the manual. It is out of descriptors for one plain call, whose rank has taken its buffer without asking.
# Wrong: the agent cannot see that snapshot end, and keeps the buffer for as long as the rank lives. No later call has room.
# Right (promise 7 skips only for lack of room): the next required call is saved.
# With CONTROL=1 the agent keeps its descriptors.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KEDGE_SNAPSHOT=copy KB=65536 KEDGE_REQUIRED_TIMEOUT=30 KEDGE_MAX_STALL=30 GO_ON=1
agent n1 r1 A; up 1; agent n0 r0 A --memory 112MiB; up 2
launch job n0 1 durable sleep1 touchready awaitshort t2 touchcalled awaitmended 3
await test -e ready
usual=$(prlimit --pid "${pid[n0]}" --nofile --output SOFT --noheadings)
control || prlimit --pid "${pid[n0]}" --nofile=3: || no_setup prlimit
touch short; await test -e called
prlimit --pid "${pid[n0]}" --nofile="$((usual)):" || no_setup prlimit
touch mended; ended; cat job
said job "saved step 3" || wrong "no call is saved any more"
right "the next call was saved"
