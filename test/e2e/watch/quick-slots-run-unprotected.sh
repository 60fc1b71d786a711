#!/bin/bash
# As numbered-slots-run-unprotected, but the program writes state.1 again before the watcher has looked at it.
# Wrong: no later label ever comes, so the job runs on with no new checkpoint and no error. Right (promise 14): it ends with 70. With CONTROL=1 the labels rise.
# Takes about 65 s
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'M'
for step in $(seq 100 $([ -n "$CONTROL" ] && echo 103 || echo 300)); do
  echo $step >state.$([ -n "$CONTROL" ] && echo $step || echo $((step % 2 + 1))); [ $step -lt 102 ] || sleep 0.5
done
M
run_limit=200
run --watch 'state.{step}' --start-from none --check 4 -- sh ../model.sh >../log 2>&1 </dev/null; rc=$?; cat ../log
control && [ $rc = 0 ] && right "the job finished"
[ $rc = 70 ] && grep -q 'would run unprotected.*give each set new names' ../log && right "the job was ended, with the way on"
wrong "status $rc"
