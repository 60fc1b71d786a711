#!/bin/bash
# The job's nodes have plenty of disk, and an idle spare has little. The store is away, so checkpoints that the rule names wait on
# the nodes. One of a node's two ranks is 15 s late for a call with KEDGE_REQUIRED.
# Wrong: the leader takes the wait for a shortage of room, and deletes the checkpoints that wait.
# Right (promise 7; operate.md, "What is kept"): all of them reach the store once it is back.
# With CONTROL=1 no rank is late.
. "$(dirname "$0")/../../lib/lib.sh" agents
flags=(--nodes 3 --keep 1 --keep-durable "1,10steps:20")
agent n0 r0 A "${flags[@]}"; agent n1 r1 A "${flags[@]}"; up 2; agent spare r1 A "${flags[@]}" --disk 256KiB; up 3
launch out "n0 n0" 10 durable "await$T/away" 20 30 40 50 "await$T/go" 60
within 120 said out "durable step 10" || no_setup "the run: $(cat "$T/out")"
mv "$S" "$T/away"
both() { [ "$(grep -c "saved step 50" "$T/out")" = 2 ]; }
within 120 both || no_setup "the run: $(cat "$T/out")"
[ -n "$CONTROL" ] || kill -STOP "${job[1]}"
touch "$T/go"
[ -n "$CONTROL" ] || { sleep 15; kill -CONT "${job[1]}"; }
ended || no_setup "the run: $(cat "$T/out")"
mv "$T/away" "$S"
op drain --wait || no_setup "the drain"
op list
holds list "[c['step'] for c in j if c['state'] == 'durable'] == [10, 20, 30, 40, 50, 60]" || exit 1
