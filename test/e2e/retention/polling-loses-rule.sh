#!/bin/bash
# The rule keeps every hundredth step. The job checkpoints faster than the store drains, but the store could take several
# checkpoints in each hundred steps. After each save the job asks, without waiting, whether it is durable. There is no fault.
# Wrong: the steps that the rule names never get their turn, and the oldest are deleted once nine wait.
# Right (operate.md: "one at each of the last ... multiples"): the store keeps up, so all of them are there in the end.
# With CONTROL=1 the job does not ask.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=64
for i in 0 1; do agent "n$i" "r$i" A --keep-durable 2,100steps:20 --drain-rate 600KB/s; done; up 2
ask=(poll); [ -z "$CONTROL" ] || ask=()
# The job does not ask at the multiples themselves, one of which might then be drained by chance.
words=()
for step in $(seq 95 5 1295); do
    if [ $((step % 100)) = 0 ]; then words+=("$step"); else words+=("$step" "${ask[@]}" sleep0.08); fi
done
play first "n0 n1" "${words[@]}" || no_setup "the run: $(cat "$T/first")"
op drain --wait --timeout 110s || no_setup "the drain"
drained=$(ask status "j['totals']['durable']")
missing=$(ask list "sorted(set(range(100, 1300, 100)) - {c['step'] for c in j})")
echo "the store took $drained checkpoints; of the 12 that the rule names, these are deleted: $missing"
[ "$drained" -ge 30 ] || no_setup "the store was too slow for the rule"
[ "$missing" = "[]" ] || exit 1
