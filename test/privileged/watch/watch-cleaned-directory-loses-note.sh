#!/bin/bash
# On a cold start, the job's script clears its restart directory with rm -rf and mkdir. The program crashes in the middle of its first set.
# Wrong: the start note went with that directory. So the second launch of the same `kedge run` takes the stump for the user's input, and
# tells the program to resume from it. The job ends with 0 and a wrong result.
# Right (promise 14): the result of an unbroken run, or an error with nothing saved. CONTROL=1 clears it with rm -f restarts/*.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'M'
step=$KEDGE_RESTORED_STEP state=5000
if [ $step != 0 ]; then state=$(cat restarts/r.$step)
elif [ -n "$CONTROL" ]; then rm -f restarts/*
else rm -rf restarts; mkdir restarts
fi
while [ $step -lt 40 ]; do
  step=$((step + 10)) state=$((state + 10))
  [ $KEDGE_LAUNCH != 1 ] || { echo $state | head -c 2 >restarts/r.$step; kill -9 $$; }
  echo $state >restarts/r.$step
done
M
run --watch 'restarts/r.{step}' --start-from none --check 'test "$(wc -l <"$1")" = 1' -- sh ../model.sh; status=$?
[ $status != 124 ] || no_setup "timed out"
[ $status = 0 ] && [ "$(cat restarts/r.40)" = 5040 ] && right "the result is that of an unbroken run"
[ $status != 0 ] && [ -z "$(steps durable)" ] && right "stopped, with nothing saved"
wrong "status $status, and the result is $(cat restarts/r.40), not 5040"
