#!/bin/bash
# A program restores in two steps, as kedge.h allows: a file first, and then the region whose size the file gives.
# The nodes with the newest checkpoint are late, so the first restore takes the one before. They join while the program sets up,
# and its second restore takes the newest. Both succeed, and the mixture of two steps is then saved.
# Right (promise 3): both steps of the restore get one checkpoint, or an error. CONTROL=1 leaves those nodes down.
. "$(dirname "$0")/../../lib/lib.sh" local
cluster up --nodes 7 --racks 7 --restore-wait 2s
on /usr/bin/python3 "$HERE/restore-steps-mix.py" save >save.log 2>&1 &
job=$!
await test -e durable
cluster kill store
touch durable.go
wait $job || no_setup "$(cat save.log)"
# The nodes that have step 200, which is saved and not durable.
late=() free=
for n in 0 1 2 3 4 5 6; do
  if [ -n "$(find "k/node$n" -name '*.bundle')" ]; then late+=("node$n"); else free=$n; fi
done
[ ${#late[@]} -le 3 ] || no_setup "too many nodes have copies"
cluster kill "${late[@]}"
cluster start store
timeout -s KILL 110 "$K" local exec --dir "$T/k" --rotate "$free" -- /usr/bin/python3 "$HERE/restore-steps-mix.py" resume >log 2>&1 &
job=$!
await test -e meshed
all_up() { on "$K" status --json | /usr/bin/python3 -c 'import json, sys; sys.exit(sum(n.get("up", 0) for n in json.load(sys.stdin)["nodes"]) < 7)'; }
if ! control; then
  cluster start "${late[@]}"
  await all_up
fi
touch meshed.go
wait $job
cat log
grep -Eq 'step ([0-9]+) and the field of step \1$' log && right "one checkpoint was restored"
grep -q ^resumed log && wrong "one run's two restores gave two checkpoints"
grep -q ^refused log && ! control && right "refused"
no_setup "the program failed"
