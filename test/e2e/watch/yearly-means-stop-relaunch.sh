#!/bin/bash
# A model writes a set each month. Its file holds the state, and the monthly means of the year so far, so it grows all year and falls back in January.
# Every set is whole, and none is smaller than last January's. The model crashes in May of its second year, and Kedge stops the relaunch with 70.
# Right: the job is relaunched from a set of the second year, as with release 0.3.0. CONTROL=1 keeps the first year's means.
. "$(dirname "$0")/../../lib/lib.sh" run
cat > ../model.sh <<'M'
[ "$KEDGE_LAUNCH" = 1 ] || { echo "$KEDGE_RESTORED_STEP" >../got; exit 0; }
for s in $(seq "$FIRST" 17); do
  months=$(((s - 1) % 12 + 1)); [ -z "$CONTROL" ] || months=$s
  head -c $((1000000 + months * 50000)) /dev/urandom >r.$s
  [ $s -le $((FIRST + 1)) ] || sh ../await $((s - 2)) || exit 3
done
exit 1
M
FIRST=1 run --watch 'r.{step}' --start-from none --check 'test -s "$1"' -- sh ../model.sh >../log 2>&1 </dev/null; rc=$?; cat ../log
[ $rc = 124 ] && no_setup "timed out"
[ $rc = 0 ] && [ "$(cat ../got)" -gt 12 ] && right "the relaunch got set $(cat ../got)"
[ -e r.16 ] || no_setup "the model did not come to its crash"
wrong "the job ended with $rc, though each of its sets is whole"
