#!/bin/bash
# A watched job's script starts its model with a clean environment and a time limit: env -i timeout 1h ./model. The script is killed once.
# Wrong: the model lives on, and appends to the output beside the next launch's. The job ends with rows twice, or is ended for them.
# Right (promise 15): status 0, and each step is there once. CONTROL=1 leaves out env's -i.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model <<'M'
for step in $(seq $(($1 + 1)) 12); do
  if [ "$2.$step" = 1.7 ]; then touch ../first-at-7; until [ -e ../second-at-8 ]; do sleep 0.01; done; fi
  if [ "$2.$step" = 1.8 ]; then touch ../stray-wrote; exit; fi
  if [ "$2.$step" = 2.8 ]; then touch ../second-at-8; timeout 3 sh -c 'until [ -e ../stray-wrote ]; do sleep 0.01; done'; fi
  echo "$step row" >>history
  [ $((step % 4)) != 0 ] || echo a >r.$step
done
M
cat >../script <<'M'
echo $$ >../pid
env $1 timeout 1h sh ../model $KEDGE_RESTORED_STEP $KEDGE_LAUNCH
exit $?
M
run --watch 'r.{step}' --start-from none --check 2 --output 'history={step} ' -- sh ../script $(control || echo -i) >../log 2>&1 & job=$!
await test -e ../first-at-7
kill -KILL "$(cat ../pid)"
wait $job; status=$?; cat ../log
rows=$(cut -d' ' -f1 history | xargs)
[ $status = 0 ] && [ "$rows" = "$(seq 12 | xargs)" ] && right "status 0, and each step is there once"
wrong "status $status, and the output has the steps $rows"
