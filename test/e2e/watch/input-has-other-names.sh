#!/bin/bash
# A new job starts from set.0/initial, and writes set.STEP/state. No set is saved in its first hour, so a crash costs all of its work,
# and a job whose allocations are shorter never gets on. Release 0.3.0 saved these sets.
# Right: the relaunch is given a set that the program wrote.
# CONTROL=1 calls the input set.0/state.
. "$(dirname "$0")/../../lib/lib.sh" run
mkdir set.0; echo input > "set.0/$([ -n "$CONTROL" ] && echo state || echo initial)"
cat > ../model.sh <<'M'
[ $KEDGE_LAUNCH = 1 ] || { echo $KEDGE_RESTORED_STEP > ../restored; exit 0; }
for step in 1 2 3 4 5; do sleep 0.3; mkdir set.$step; echo "state $step" > set.$step/state; done
sh ../await 3
exit 1
M
run --watch 'set.{step}' --start-from 0 --check 'test -s "$1"' -- sh ../model.sh >../log 2>&1; cat ../log
[ -e ../restored ] || no_setup "there was no relaunch"
[ "$(cat ../restored)" -gt 0 ] && right "the job resumed from step $(cat ../restored)"
wrong "the job started over after five whole sets"
