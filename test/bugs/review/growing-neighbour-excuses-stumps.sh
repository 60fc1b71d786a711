#!/bin/bash
# A set has the ocean's file, which is always of one size, and the floats', which grows by 1% of that at each set. The ocean's is given up at nine tenths three
# times in a row. Kedge takes the floats' growth for a sign that the ocean's eight equal sizes agreed by chance, and restarts the job from the third stump.
# Right (docs/run.md): the relaunch is stopped with 70, or given a whole set. CONTROL=1 has the floats' file keep its size.
. "$(dirname "$0")/sets-lib.sh"
cat > ../model.sh <<'M'
[ "$KEDGE_LAUNCH" = 1 ] || { wc -c <"r.$KEDGE_RESTORED_STEP.ocean" >../got; exit 0; }
for s in $(seq 12); do
  head -c $((200000 + s * GROWTH)) /dev/urandom >r.$s.floats
  head -c $((s < 9 ? 1000000 : 900000)) /dev/urandom >r.$s.ocean
  [ $s = 1 ] || sh ../await $((s - 1)) || exit 3
done
touch ../crashed; exit 1
M
GROWTH=$([ -n "$CONTROL" ] && echo 0 || echo 10000) run --watch 'r.{step}.*' -- sh ../model.sh >../log 2>&1 </dev/null; rc=$?; cat ../log
[ -e ../crashed ] || nope "the model did not come to its crash"
[ $rc = 70 ] && [ ! -e ../got ] && right "the relaunch was stopped"
[ -e ../got ] || nope "there was no relaunch"
[ "$(cat ../got)" = 1000000 ] && right "the relaunch has a whole set"
wrong "the relaunch was given $(cat ../got) of 1000000 bytes, and kedge run exited with $rc"
