#!/bin/bash
# A watched program writes a set of 1 MB, gives the next up at two fifths of that, as on a full disk, and exits with 0.
# Kedge saves the stump, exits with 0, and starts the next run from it.
# Right (promise 14: for such a last set Kedge "neither starts the program from it nor exits with 0"). CONTROL=1: two whole sets come first.
. "$(dirname "$0")/../../lib/lib.sh" run
cat > ../model.sh <<'M'
if [ "$KEDGE_RESTORED_STEP" != 0 ]; then stat -c %s "r.$KEDGE_RESTORED_STEP" >../got; exit 0; fi
[ "$CONTROL" = 1 ] && head -c 1000000 /dev/urandom >r.1
head -c 1000000 /dev/urandom >r.2
head -c 400000 /dev/urandom >r.3; [ "$CONTROL" != 1 ] || sh ../await 1
M
job() { run --watch 'r.{step}' --start-from none --check 1000000 -- sh ../model.sh >../log 2>&1 </dev/null; rc=$?; cat ../log; [ $rc != 124 ] || no_setup "timed out"; }
job; first=$rc; job
[ "$(cat ../got 2>/dev/null)" = 400000 ] && wrong "the first run ended with $first, and the next was started from the stump"
[ $first = 70 ] || wrong "the first run ended with $first"
right "the first run ended with $first, and no run was started from the stump"
