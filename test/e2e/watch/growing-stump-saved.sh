#!/bin/bash
# A watched program's restart file grows by about a seventh from set to set, as that of a model that releases particles does.
# It gives set 9 up at a quarter of the size of set 8, begins set 10, and crashes. Kedge saves the stump with no word, and restarts the job from it.
# Right (promise 14): a set with a file that is clearly shorter than usual is not saved, so the relaunch gets set 8.
# CONTROL=1: all whole sets have the size of set 8.
. "$(dirname "$0")/../../lib/lib.sh" run refusals
cat > ../model.sh <<'M'
if [ "$KEDGE_LAUNCH" != 1 ]; then echo "$KEDGE_RESTORED_STEP $(stat -c %s r.$KEDGE_RESTORED_STEP)" > ../got; exit 0; fi
for s in 1 2 3 4 5 6 7 8; do
  head -c $((2400000 - (8 - s) * GROWTH)) /dev/urandom > r.$s
  [ $s -le 2 ] || sh ../await $((s - 2)) || exit 3
done
head -c 600000 /dev/urandom > r.9; sh ../await 7 || exit 3
head -c 1000 /dev/urandom > r.10; sh ../await 8 || exit 3
: >r.11; sh ../await 9; exit 1
M
control || GROWTH=200000 ended_for_sizes --watch 'r.{step}' --start-from none --check 1000000 -- sh ../model.sh || wrong "with only a size as its --check, the job was not ended"
GROWTH=$([ "${CONTROL:-}" = 1 ] && echo 0 || echo 200000) run --watch 'r.{step}' --start-from none --check '[ $(wc -c <"$1") -ge 1000000 ]' -- sh ../model.sh >../log 2>&1 </dev/null; rc=$?
cat ../log; read -r step bytes < ../got || no_setup "the job was not relaunched"
[ "$step" = 8 ] && right "the relaunch got set $step, of $bytes bytes"
[ "$step" = 9 ] || no_setup "the relaunch got set $step"
wrong "the relaunch got set 9, of $bytes bytes, where sets 1 to 8 grew from 1000000 to 2400000; kedge run exited with $rc"
