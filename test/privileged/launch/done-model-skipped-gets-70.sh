#!/bin/bash
# A script runs its model unless that is done, and then plots. The model finishes, closes Kedge and is durable. `kedge run` is killed during the plots, as when its node dies.
# Wrong: the same command then skips the model and plots, but gets 70, each time: "its last run had not come to its end".
# Right (R1): 0, as in 0.5.0. CONTROL=1 stops the first `kedge run` with SIGTERM instead.
. "$(dirname "$0")/../../lib/lib.sh" run
build "$ROOT/test/privileged/launch/quitter.c" job/model
cat >script <<'END'
[ -e finished ] || { ./model well; touch finished; }
while [ -e hold ]; do sleep 0.1; done
touch plots
END
touch hold
"$K" run "${run_flags[@]}" --stop-wait 1s -- sh -e script & job=$!
await test -e finished
await holds list "[c for c in j if c['step'] == 9 and c['state'] == 'durable']"
sleep 5 # not for the trigger: it gives `kedge run` time to see the run's end, and to record it
children=$(pgrep -P $job)
kill -"$(control && echo TERM || echo KILL)" $job; wait $job
for child in $children; do await test ! -e "/proc/$child"; done
rm hold
run -- sh -e script; status=$?
[ -e plots ] || no_setup "no plots"
[ $status = 0 ] && right "status 0"
run -- sh -e script
wrong "status $status, and then $?, for a job that has finished"
