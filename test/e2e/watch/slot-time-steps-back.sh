#!/bin/bash
# A watched program writes two slots in turn. Before its last set, the files' times step back by a minute, as when the file server's clock is set (here: touch).
# Wrong: the last set is taken for late news and dropped with no word. `kedge run` exits with 0, and the next one puts the set BEFORE back over it.
# Right (promise 13; "wrong clocks cost only speed"): the last set is durable, and the exit status is 0.
# CONTROL=1 leaves the times alone.
# {slot} is refused, so the program has the step in those names instead.
. "$(dirname "$0")/../../lib/lib.sh" run refusals
refused 'put {step}' --watch 'pickup.{slot}'
cat > ../model.sh <<'M'
for step in 1 2 3 4; do
  sleep 0.8; echo "step $step" > new
  [ $step -lt 4 -o -n "$CONTROL" ] || touch -d '1 minute ago' new
  mv new pickup.$step
done
M
run --watch 'pickup.{step}' --start-from none --check 7 -- sh ../model.sh; rc=$?
[ $rc = 124 ] && no_setup "timed out"; [ $rc = 0 ] || wrong "the job was ended with status $rc"
run --watch 'pickup.{step}' -- sh -c 'cat pickup.$KEDGE_RESTORED_SET > ../restored' || no_setup "the second run"
[ "$(cat ../restored)" = "step 4" ] && right "the last set, of step 4, was restored"
wrong "exit 0 and no warning after step 4, but the next run was given '$(cat ../restored)'"
