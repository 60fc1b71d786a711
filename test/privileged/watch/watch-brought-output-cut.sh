#!/bin/bash
# A watched job has its sets in one directory, and its output in another. Its first run fails at once, since the input is missing. The user
# then brings the spin-up's set of step 100 and its output, between runs, as the manual asks.
# Wrong: each directory is judged alone, so the output counts as what the failed launch wrote, and is moved away whole. The job ends
# with 0, and its output lacks the steps 1 to 100.
# Right (promise 14): each step once, or a refusal that leaves the output, as there is with one directory. CONTROL=1 leaves out the failed run.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'M'
step=$KEDGE_RESTORED_STEP
[ $step != 0 ] || exit 3
while [ $step -lt 130 ]; do
  step=$((step + 1)); echo "$step row" >>history
  [ $((step % 10)) != 0 ] || echo $step >restarts/r.$step
done
M
job() { run --no-retry 3 --watch 'restarts/r.{step}' "$@" --output 'history={step} ' -- sh ../model.sh; }
control || ! job --start-from none --check 4 || no_setup "the first run did not fail"
mkdir -p restarts; echo 100 >restarts/r.100; seq -f '%g row' 100 >history
job --start-from 100; status=$?
[ $status != 124 ] || no_setup "timed out"
[ $status = 0 ] && seq -f '%g row' 130 | cmp -s - history && right "each step is there once"
[ $status != 0 ] && seq -f '%g row' 100 | cmp -s - history && right "refused, with the output as it was"
wrong "status $status, and the output begins with '$(head -n 1 history)'"
