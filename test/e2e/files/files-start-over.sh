#!/bin/bash
# In one launch, a script saves its restart directory as steps 8970 and 9000 with `kedge files save`, making the directory anew each time.
# A second launch restores nothing, empties the directory, and begins at day 0. Each save is taken as the next step, and after two the month's work is deleted everywhere.
# Right (promise 12; files.md: save "refuses a directory that did not come from the newest checkpoint"): the first launch saves; the second is refused, or step 9000 is kept.
# CONTROL=1: the note beside the directory is gone too.
. "$(dirname "$0")/../../lib/lib.sh" local
export KEDGE_SOCKET=$T/own.sock
cluster up --nodes 3 --racks 3
export K
launch() { timeout -k 10 110 "$K" run --dir "$T/k" --ranks 1 --max-failures 1 -- sh -c "$1"; }
mkdir job
launch '"$K" files restore job/d; for day in 8970 9000; do rm -rf job/d; mkdir job/d; echo "day $day" > job/d/restart.$day; "$K" files save --step $day --durable job/d || exit; done' ||
  wrong "a launch that makes its directory anew for each save was refused"
[ -n "$CONTROL" ] && rm job/.d.kedge
launch 'rm -rf job/d; mkdir job/d; for day in 0 30 60; do rm -f job/d/*; echo "day $day" > job/d/restart.$day; "$K" files save --durable job/d || exit; done' >log 2>&1; rc=$?; cut -c1-250 log
[ $rc = 0 ] || { [ $rc = 70 ] && ! grep -q '^panic' log && grep -qi 'refus\|restore' log; } || wrong "the second launch was neither saved nor refused; exit $rc"
sleep 2; kept=$(on kedge list | awk '$1 ~ /^[0-9]+$/ { print $2 }' | xargs)
[[ " $kept " = *" 9000 "* ]] && right "step 9000 is kept (steps: $kept)"
launch '"$K" files restore back' >/dev/null 2>&1
wrong "a launch that restored nothing pushed out step 9000; the steps kept are $kept, and a restore gives '$(cat back/*)'"
