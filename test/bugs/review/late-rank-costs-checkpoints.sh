#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# The job's nodes have plenty of disk, and an idle spare has little. The store is away, so checkpoints that the rule names wait on
# the nodes. One of a node's two ranks is 15 s late for a call with KEDGE_REQUIRED.
# Wrong: the leader takes the wait for a shortage of room, and deletes the checkpoints that wait.
# Right (promise 7; operate.md, "What is kept"): all of them reach the store once it is back.
# With CONTROL=1 no rank is late.
# shellcheck source-path=SCRIPTDIR source=../core/lib.sh disable=SC1091
. "$(dirname "$0")/../core/lib.sh"
flags=(--nodes 3 --keep 1 --keep-durable "1,10steps:20")
agent n0 r0 A "${flags[@]}"; agent n1 r1 A "${flags[@]}"; up 2; agent spare r1 A "${flags[@]}" --disk 256KiB; up 3
launch out "n0 n0" 10 durable "await$d/away" 20 30 40 50 "await$d/go" 60
within 60 said out "durable step 10" || nope "the run: $(cat "$d/out")"
mv "$store" "$d/away"
both() { [ "$(grep -c "saved step 50" "$d/out")" = 2 ]; }
within 60 both || nope "the run: $(cat "$d/out")"
[ -n "$CONTROL" ] || kill -STOP "${job[1]}"
touch "$d/go"
[ -n "$CONTROL" ] || { sleep 15; kill -CONT "${job[1]}"; }
ended || nope "the run: $(cat "$d/out")"
mv "$d/away" "$store"
op drain --wait || nope "the drain"
op list
holds list "[c['step'] for c in j if c['state'] == 'durable'] == [10, 20, 30, 40, 50, 60]" || exit 1
