#!/bin/bash
# From set 5 on, a program gives its ocean file up at seven tenths, and Kedge has a grave doubt. The floats' file goes on growing at its usual pace.
# That growth is measured from set 4, so it soon passes for what the ocean has lost. The doubt ends, and the job is restarted from a stump.
# Right (promise 14): the relaunch is stopped with 70, or given a whole set. CONTROL=1 has the floats' file keep its size.
. "$(dirname "$0")/../../lib/lib.sh" run refusals
cat > ../model.sh <<'M'
[ "$KEDGE_LAUNCH" = 1 ] || { wc -c <"r.$KEDGE_RESTORED_STEP.ocean" >../got; exit 0; }
for s in $(seq 15); do
  head -c $((500000 + s * GROWTH)) /dev/urandom >r.$s.floats
  head -c $((s < 5 ? 1000000 : 700000)) /dev/urandom >r.$s.ocean
  [ $s -le 2 ] || sh ../await $((s - 2)) || exit 3
done
exit 1
M
control || GROWTH=20000 ended_for_sizes --watch 'r.{step}.*' --start-from none --check 1520000 -- sh ../model.sh || wrong "with only a size as its --check, the job was not ended"
GROWTH=$([ -n "$CONTROL" ] && echo 0 || echo 20000) run --watch 'r.{step}.*' --start-from none --check '[ $(wc -c <"$2") = 1000000 ]' -- sh ../model.sh >../log 2>&1 </dev/null; rc=$?; cat ../log
[ -e r.7.ocean ] || no_setup "the model did not come to its stumps"
[ $rc = 70 ] && [ ! -e ../got ] && right "the relaunch was stopped"
[ -e ../got ] || no_setup "there was no relaunch"
[ "$(cat ../got)" = 1000000 ] && right "the relaunch has a whole set"
wrong "the relaunch was given $(cat ../got) of 1000000 bytes, and kedge run exited with $rc"
