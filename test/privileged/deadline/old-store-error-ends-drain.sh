#!/bin/bash
# Five nodes in five racks. The store is full as the last drain begins, and gets room after a few tries, well within --node-wait. The drain then runs without a failure for longer than --node-wait,
# and the node that writes it dies. Its partner, which has a copy, starts the bundle again.
# Wrong: `kedge run` takes that for one more failure of the full store, and gives the drain up with "made no progress" and "no space left", though the store has long had room. The saved checkpoint is not durable.
# Right (run.md: "At the end it makes the newest checkpoint and every pin durable"): it ends with 0. CONTROL=1 never fills the store, and CONTROL=2 kills no node.
# Takes about 120 s.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts pair
export KB=6144
WAIT=30
size=200M
{ mkdir -p "$S" && mount -t tmpfs -o size=$size,mode=700 store "$S"; } || no_setup "no tmpfs"
at_exit 'umount -l "$S"'
pair_up --nodes 5 --racks 5 -- --drain-rate 90KB/s || no_setup "no cluster"
# A new leader forgets the store's error, so the leader must not be the node that dies.
leader() { op status --json | python3 -c "import json,sys; print(json.load(sys.stdin).get('leader') or '')"; }
led() { [ -n "$(leader)" ]; }
all_up() { [ "$(op status --json | python3 -c "import json,sys; print(sum(bool(n.get('up')) for n in json.load(sys.stdin)['nodes']))")" = 5 ]; }
for _ in 1 2 3 4 5 6; do
    within 120 led; l=$(leader)
    [[ $l = node[01] ]] || break
    "$K" local kill --dir "$T/k" node0 node1 >/dev/null
    moved() { [[ $(leader) = node[234] ]]; }
    within 120 moved; "$K" local start --dir "$T/k" node0 node1 >/dev/null; within 120 all_up
done
[ "$CONTROL" = 1 ] || mount -o remount,size=500K "$S"
timeout -k 5 240 "$K" run --dir "$T/k" --ranks 1 --node-wait ${WAIT}s -- "$T/rank" p7 saved >log 2>&1 & run=$!
running() { jobs -rp | grep -qx $run; }
unfinished() { find "$S/checkpoints" -name '.kedge-unfinished-*' "$@" 2>/dev/null; }
tried() { unfinished -size +0 >>tries; [ "$(sort -u tries | wc -l)" -ge 4 ]; }
within 120 grep -q 'draining' log || no_setup "$(cat log)"
SECONDS=0
[ "$CONTROL" = 1 ] || within 120 tried || no_setup "$(cat log)"
mount -o remount,size=200M "$S" || no_setup "no room"
echo "the store has room after $SECONDS s"
[ $SECONDS -lt $((WAIT - 2)) ] || no_setup "the tries took too long"
far() { ! running || [ -n "$(unfinished -printf '%k\n' | awk '$1 > 3300')" ]; }
within 120 far && running || no_setup "$(cat log)"
# The writer is the agent that has the unfinished file open.
for n in 0 1 2 3 4; do
    for p in $(pgrep -f "$T/k/node$n"); do ! ls -l /proc/"$p"/fd 2>/dev/null | grep -q "$S/checkpoints/.*unfinished" || writer=node$n; done
done
[ -n "$writer" ] && [ "$writer" != "$(leader)" ] || no_setup "the writer is '$writer', and the leader $(leader)"
[ "$CONTROL" = 2 ] || { "$K" local kill --dir "$T/k" "$writer" >/dev/null && echo "killed $writer after $SECONDS s"; } || no_setup "no kill"
wait $run; status=$?
cat log; df -h "$S" | tail -1
[ $status != 0 ] || { [ "$(steps durable)" = 7 ] && right "step 7 is durable"; }
grep -q 'made no progress' log || no_setup "status $status"
wrong "kedge run gave up after $SECONDS s with $status, with room in the store; durable steps: '$(steps durable)'"
