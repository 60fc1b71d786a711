#!/bin/bash
# A model writes four tiles a set, slowly, under a pattern that does not tell them from quarters. A save is still going on when the second set begins, since the agent is held for 1.4 s.
# Kedge learns then that these may be tiles, and forgets it when that save ends. It saves single tiles, and after a crash starts the job from two of four.
# Right (promise 14; docs/run.md, "saves them only together"): the job is ended, or its relaunch has four tiles. CONTROL=1 does not hold the agent.
. "$(dirname "$0")/../../lib/lib.sh" run refusals
refused 'spell out' --watch 'ocn.{time}.*'
cat > ../model.sh <<'M'
[ "$KEDGE_LAUNCH" = 1 ] || { echo ocn.$KEDGE_RESTORED_SET.*.nc >../got; exit 0; }
tiles() { for label; do echo tile >ocn.$label.nc; sleep 0.7; done; }
agent=$(pgrep -f "kedge agent .*$T/disk") || exit 3
tiles 2028.1 2028.2 2028.3 2028.4 2029.1 2029.2 2029.3 2029.4 2030.1 2030.2 2030.3
[ -n "$CONTROL" ] || kill -STOP $agent
tiles 2030.4 2031.1
[ -n "$CONTROL" ] || kill -CONT $agent
tiles 2031.2 2031.3
sh ../await 2; exit 1
M
run --watch 'ocn.{time}.?.nc' --start-from none --check 20 -- sh ../model.sh >../log 2>&1 </dev/null; rc=$?; cat ../log
[ $rc = 124 ] || grep -q 'exit status 3' ../log && no_setup "status $rc"
[ -e ../got ] || right "the job was not relaunched, and ended with $rc"
[ "$(wc -w <../got)" = 4 ] && right "the relaunch has four tiles"
wrong "the relaunch was given only $(cat ../got); kedge run exited with $rc"
