#!/bin/bash
# A user shares a job's results with `chmod -R a+rX` on its store, and runs `kedge doctor` before the next allocation.
# Wrong: doctor exits with 0, and the agents then refuse to start, as others can read the credentials.
# Right: doctor fails where an agent would.
# CONTROL=1 leaves the chmod out.
. "$(dirname "$0")/../../lib/lib.sh" agents
agent n0 r0 A; up 1
play first n0 10 durable || no_setup "$(cat first)"
stop n0; rm n0.log
control || chmod -R a+rX "$S"
op doctor --dir "$T/n0" --domain r0 --sample 1MiB >said 2>&1; status=$?; cat said
agent n0 r0 B
await grep -qs 'agent started\|^kedge: ' n0.log
grep '^kedge: ' n0.log || right "the agent starts"
[ $status != 0 ] || wrong "doctor exited with 0, and the agent says: $(grep '^kedge: ' n0.log)"
right "doctor fails too"
