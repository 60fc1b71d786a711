#!/bin/bash
# A watched model logs one record for each step, and a summary with the last step's label as it ends. Its node dies, and a spare takes over.
# Wrong: Kedge takes the summary for a stray rank's row, and counts a crash. With --max-failures 1 it gives up with 70. Otherwise it runs the finished model again.
# Right (run.md): a spare takes the ranks, and the job finishes in its second launch. With CONTROL=1 the model writes no summary.
. "$(dirname "$0")/../../lib/lib.sh" local
cluster up --nodes 4 --racks 4 --plain-store
mkdir job; cd job
cat >../model <<'SH'
[ $KEDGE_RANK = 0 ] || exit 0
for step in $(seq $((KEDGE_RESTORED_STEP + 1)) 30); do
  echo "$step energy" >>log
  [ $((step % 5)) != 0 ] || printf '%4d\n' $step >state.$step
  [ $KEDGE_LAUNCH:$step != 1:22 ] || sleep 1000
done
[ -n "$CONTROL" ] || echo "30 summary" >>log
echo $KEDGE_LAUNCH >>../ends
SH
timeout -k 5 110 "$K" run --dir "$T/k" --spares 1 --max-failures 1 --watch 'state.{step}' --start-from none --check 'test -s "$1"' --output 'log={step} ' -- sh ../model & launcher=$!
await holds list "any(c['step'] == 10 and c['state'] == 'durable' for c in j)"
cluster kill node0
wait $launcher; status=$?
[ -e ../ends ] || no_setup "the model did not come to its end"
[ $status = 0 ] || wrong "status $status for a model that never crashed, and whose dead node wrote nothing"
right "status 0"
