#!/bin/bash
# The rule keeps every fifth step, and the store lags: step 40 is durable, and step 30 waits on the nodes. The job is then finished on one of its three nodes.
# Wrong: `kedge run` and `kedge drain --wait` give 0, though only the nodes that are away have the rest of step 30. So the operator gives those up.
# Right (promise 13): both fail and name it, until it is in the store or has been given up.
# With CONTROL=1 the first allocation drains all.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=1024
rule=(--restore-wait 2s --keep-durable "2,5steps:50")
start() { for n in 0 1 2; do agent n$n r$n "$@" --nodes 3 "${rule[@]}"; done; up 3; }
finish() { timeout 110 "$K" run --store "$S" --ranks 3 --agent "--name $left --dir $T/$left ${rule[*]}" -- "$T/rank" "$@" >finished 2>&1; }
has() { [[ " $(steps durable) " == *" $1 "* ]]; }
start A --drain-rate 1MB/s
launch first "n0 n1 n2" 1 durable awaitgo 5 10 15 20 25 30 40
await said first durable; mv "$S" away; touch go
ended || no_setup "$(cat first)"
mv away "$S"
await has 40
! control || op drain --wait || no_setup "the drain fails"
stop n0 n1 n2
id=$(saved_id first 30) left=n0
control || ! has 30 || no_setup "the store has kept up"
control || left=$(find n? -name "$id.record" | sed 's,/.*,,;q')
if finish 41; then
  has 30 || wrong "kedge run gave 0, and the store lacks step 30"
  right "the store has step 30"
fi
grep -q "job finished.*$id (step 30)" finished || wrong "step 30 is not named: $(cat finished)"

agent "$left" r0 B --nodes 1 "${rule[@]}"; up 1
! op drain --wait || wrong "kedge drain --wait gave 0, and the store lacks step 30"
for owed in $(ask list "*[c['id'] for c in j if c.get('owed')]"); do op unpin "$owed"; done
op drain --wait || wrong "it cannot be given up"
stop "$left"
start C
op drain --wait && has 30 || wrong "the nodes are back, and the store lacks step 30: $(op list)"
right "the operator was told, and step 30 came with its nodes"
