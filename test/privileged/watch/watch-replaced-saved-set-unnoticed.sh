#!/bin/bash
# A watched program writes each set under another name, renames it, and marks it. At its end it closes the year's accounts, and writes the
# set of its last step once more in the same way. The job is then extended.
# Wrong: a saved set counts as changed only if it keeps its inode. So the first run ends with 0, and the next puts the earlier bytes back,
# and ends with 0 and a wrong result.
# Right ("status 70 after a changed saved set"): the first run fails, or the result is right. CONTROL=1 writes the last one in place.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'M'
step=$KEDGE_RESTORED_STEP state=5000
[ $step = 0 ] || state=$(cat r.$step)
while [ $step -lt $1 ]; do step=$((step + 10)) state=$((state + 10)); echo $state >new; mv new r.$step; touch done.$step; done
sh ../await $step
if [ -n "$CONTROL" ]; then echo $((state + 100)) >r.$step; else echo $((state + 100)) >new; mv new r.$step; fi
M
job() { run --watch 'r.{step}' --start-from none --check 5 --done 'done.{step}' -- sh ../model.sh "$1"; }
job 20 || right "the first run ended with $?"
job 40 || right "the second run ended with $?"
[ "$(cat r.40)" = 5240 ] && right "the result is right"
wrong "both runs gave 0, and the result is $(cat r.40), not 5240"
