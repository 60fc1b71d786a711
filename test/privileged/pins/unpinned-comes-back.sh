#!/bin/bash
# A node leaves while it has the commit record of a pin. The pin becomes durable, and the user unpins it, which deletes it. Over the job's life
# 1,030 more checkpoints are pinned and unpinned, as by a script that exports each. Then an allocation happens to include the old node again.
# Wrong: Kedge remembers only the last 1,024 unpins, so the old node's record pins the deleted checkpoint again. Here it is drained and kept
# for ever. In a larger job the node has only part of it, so it is listed as a lost pin, and `kedge drain --wait` fails.
# Right (promise 9: "A node that returns with an old disk" misleads nobody): the checkpoint stays gone.
# With CONTROL=1 there are 100 unpins in between.
# Takes about 80 s.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=64; more=1030; [ -z "$CONTROL" ] || more=100
pins() { ask list "' '.join(str(c['id']) for c in j if c['pinned'])"; }
for n in a b old; do agent $n $n A --nodes 3 --drain-rate 1KB/s; done; up 3
play first "a b" p1 || no_setup "the first run"; pin=$(pins)
has_record() { find $T/old -name "$pin.record" | grep -q .; }
await has_record; stop a b old
for n in a b new; do agent $n $n B --nodes 3; done; up 3
op drain --wait >/dev/null && op unpin $pin >/dev/null || no_setup "the drain or the unpin"
for ((step = 2; step < more + 2; step += 103)); do
    play second "a b" $(seq -f 'p%g' $step $((step + 102))) || no_setup "a later run: $(tail -1 $T/second)"
    pins | xargs -n 1 -P 8 $K unpin --store $S >/dev/null || no_setup "an unpin"
done
op drain --wait >/dev/null || no_setup "the second drain"; stop a b new
for n in a b old; do agent $n $n C --nodes 3; done; up 3; sleep 3
op list; op drain --wait --timeout 110s; status=$?; back=$(pins)
echo "after $more later unpins and the old node's return, the pins were: ${back:-none}; drain --wait exited with $status"
[ -z "$back" ] && [ $status = 0 ] || exit 1
