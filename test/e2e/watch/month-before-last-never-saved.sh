#!/bin/bash
# A watched model writes a restart for each month, and exits as soon as it has written the last, as LAMMPS does. The store's rule names every month.
# It writes the last three at once, and then does the same with a rule that keeps every third set.
# Wrong: an earlier month is finished and whole, but is never saved, and --prune deletes it. The status is 0, and the log is silent.
# Right (recipes.md: a restart for each month): each set that the rule names is durable, and the log names any other that is passed over.
# With CONTROL=1 the model waits for each save.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model <<'M'
for step in $(seq $((KEDGE_RESTORED_STEP + 100)) 100 "$1"); do
  echo "state $step end" >restart.$step
  [ $step -le $((KEDGE_RESTORED_STEP + 200)) ] || [ -z "$CONTROL" ] || sh ../await $((step - 200))
done
M
job() { run --watch 'restart.{step}' --prune --start-from none --check 'grep -q end "$1"' -- sh ../model "$1" >"$T/log" 2>&1; status=$?; cat "$T/log"; }
op keep 2,100steps:1000 >/dev/null 2>&1 || no_setup "no rule"
job 400
[ "$status $(steps durable)" = "0 100 200 300 400" ] || wrong "status $status, but the store has only the steps $(steps durable), and the directory only $(echo restart.*)"
op keep --yes 2,300steps:1000 >/dev/null 2>&1 || no_setup "no second rule"
job 2000
for step in $(seq 500 100 2000); do
  ((step % 300)) || [[ " $(steps durable) " == *" $step "* ]] || wrong "status $status, and the store lacks the step $step: $(steps durable)"
done
saves=$(ask list "max(c['id'] for c in j) % 1000") # IDs count from 1 in each epoch
[ "$saves" = 16 ] || grep -q 'passed over' "$T/log" || wrong "only $saves of 16 sets were saved, and the log is silent"
right "every month is durable"
