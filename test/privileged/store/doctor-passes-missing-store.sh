#!/bin/bash
# As the manual says, the operator runs `kedge doctor` on a compute node, "which checks it and the store". On that node the store is not there:
# its file system is not mounted, or the path has a typo.
# Wrong: doctor tries the nearest directory that exists, prints "ok" for the store's room, writes and reads, and exits with 0. The agent then refuses to start.
# Right (a check fails if "the agent would not start"): doctor fails, or says that there is no store.
# With CONTROL=1 the path is right.
. "$(dirname "$0")/../../lib/lib.sh" agents
mkdir scratch; new_store "$T/scratch/run42"; store_made=1
S=$T/scratch/run24; control && S=$T/scratch/run42
op doctor --diskless --domain r0 --sample 1MiB >said 2>&1; status=$?; grep -i store said
agent n0 r0 one --diskless
decided() { ! kill -0 "${pid[n0]}" 2>/dev/null || [ -e "$S/credentials.pem" ]; }
await decided
[ -e "$S/credentials.pem" ] && right "the agent starts, and doctor gave $status"
[ $status != 0 ] || grep -qiE 'no store|kedge init|not exist|not there|missing' said && right "doctor says so"
wrong "doctor exits with 0 and says: $(grep -m1 '^ok *store' said | xargs); the agent says: $(tail -n 1 n0.log | cut -c1-120)"
