#!/bin/bash
# A script restores its directory from round 2. An operator then rolls the job back to round 1, and the script saves round 3.
# Wrong: that save passes over the rollback, as it may over a checkpoint that its restore could not reach.
# Right (promise 12): it is refused. With CONTROL=1 there is no rollback, and it is saved.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >loop.sh <<'M'
at=$(kedge files restore restart)
mkdir -p restart
for day in 1 2; do echo $day >restart/day; at=$(kedge files save --pin --durable --after "$at" restart); done
at=$(kedge files restore --delete restart)
[ -n "$CONTROL" ] || kedge rollback --step 1
echo 3 >restart/day
kedge files save --after "$at" restart; echo "the save gave $?"
M
cluster up --nodes 2 --racks 2 --plain-store
"$K" local exec --dir k -- bash ./loop.sh >log 2>&1; cat log
grep -q '^the save gave' log || no_setup
if control; then grep -q 'gave 0$' log || wrong "the save is refused"
else grep -q 'does not go on from' log || wrong "the save has undone the rollback"
fi
right "$(tail -n 1 log)"
