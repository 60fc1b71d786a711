#!/bin/bash
# A model writes four tiles a set, slowly, under a pattern that does not tell them from quarters. Kedge "saves them only together", but judges only the last.
# The model gives its third set up after two tiles, goes on, and crashes. Kedge has saved the two tiles as a set, and restarts the job from them.
# Right (promise 14): the job is ended as before, or its relaunch has four tiles. CONTROL=1 finishes the third set.
. "$(dirname "$0")/../../lib/lib.sh" run refusals
refused 'spell out' --watch 'ocn.{time}.*'
cat > ../model.sh <<'M'
[ "$KEDGE_LAUNCH" = 1 ] || { echo ocn.$KEDGE_RESTORED_SET.*.nc >../got; exit 0; }
for label in 2030.1 2030.2 2030.3 2030.4 2031.1 2031.2 2031.3 2031.4 2032.1 2032.2 ${CONTROL:+2032.3 2032.4} 2033.1 2033.2; do
  echo tile >ocn.$label.nc; sleep 0.7
done
sh ../await 2; [ -n "$CONTROL" ] || sh ../await 2032; exit 1
M
run --watch 'ocn.{time}.?.nc' --start-from none --check 20 -- sh ../model.sh >../log 2>&1 </dev/null; rc=$?; cat ../log
[ $rc = 124 ] && no_setup "timed out"
[ -e ../got ] || right "the job was not relaunched, and ended with $rc"
[ "$(wc -w <../got)" = 4 ] && right "the relaunch has four tiles"
wrong "the relaunch was given only $(cat ../got); kedge run exited with $rc"
