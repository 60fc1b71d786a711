#!/bin/bash
# A script saves between runs. As the manual asks, it copies its input in, which it does only if the job has no checkpoint: cp -r input restart.
# The directory does not exist at first. The model crashes once, in its first round.
# Wrong: the second restore empties the directory, but leaves it. So the same command now makes restart/input, and a test of whether the
# directory exists would skip the copy. The model finds no state and starts cold, and the job ends with 0 and a wrong result.
# Right ("the directory is left as the job first found it"): the result of an unbroken run. CONTROL=1 leaves out the crash.
. "$(dirname "$0")/../../lib/lib.sh" run
mkdir input; echo 5000 >input/state
cat >../loop.sh <<'M'
at=$(kedge files restore --delete restart)
[ "$at" != 0 ] || cp -r input restart
for round in 1 2; do
  state=$(cat restart/state 2>/dev/null || echo 0)
  [ "$KEDGE_LAUNCH$CONTROL" != 1 ]
  echo $((state + 30)) >restart/state
  at=$(kedge files save --after "$at" restart)
done
M
run -- bash -e ../loop.sh; status=$?
[ $status != 124 ] || no_setup "timed out"
[ $status = 0 ] && [ "$(cat restart/state)" = 5060 ] && right "the result is that of an unbroken run"
[ $status != 0 ] && [ -z "$(steps durable)" ] && right "refused, with nothing saved"
wrong "status $status, and the result is $(cat restart/state), not 5060; the directory has $(ls restart | paste -sd' ')"
