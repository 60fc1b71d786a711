#!/bin/bash
# Each set has four files. Sets 3 and 4 are given up, and lack file d. Files b and c of set 3 come late, after set 4 has begun, so Kedge looks at set 3 again for each.
# Wrong: set 3 counts as two short sets, so set 4, only the SECOND in a row, is saved; after a crash the program is given it in place of the whole set 2.
# Right (promise 14; run.md: a set with a missing file "is saved only if it is the third in a row"): the relaunch gets set 2.
# With CONTROL=1, they come on time.
. "$(dirname "$0")/../../lib/lib.sh" run
cat > ../model.sh <<'M'
put() { step=$1; shift; for f; do echo "step $step" > restart.$step.$f; done; sleep 1; }
[ $KEDGE_LAUNCH = 1 ] || { echo $KEDGE_RESTORED_STEP restart.$KEDGE_RESTORED_STEP.* > ../restored; exit 0; }
put 1 a b c d; put 2 a b c d
if [ -n "$CONTROL" ]; then put 3 a b c; put 4 a b c; else put 3 a; put 4 a b c; put 3 b; put 3 c; fi
put 5 a b c; sh ../await 2; exit 1
M
run --watch 'restart.{step}.*' --start-from none --check 28 -- sh ../model.sh; rc=$?
[ -e ../restored ] || no_setup "status $rc"
read step files < ../restored
[ $step = 2 ] && right "the relaunch got the whole set 2"
wrong "the relaunch got set $step, the second short one in a row: $files"
