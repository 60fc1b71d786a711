#!/bin/bash
# A coupled program renames the ocean's file and then the ice's, as often as each other. The pause after a pair is the longer, but for two sets at which the disk is slow.
# It crashes after the next set, whose pauses are as usual. Kedge has saved that one as paired by count alone, and ends the job with 70 until its user comes.
# Right (R2; docs/run.md asks for the user's word only if the program "always" pauses longer between them): a relaunch from a matching pair. CONTROL=1 has one slow set.
. "$(dirname "$0")/../../lib/lib.sh" run
cat > ../model.sh <<'M'
[ "$KEDGE_LAUNCH" = 1 ] || { cat ocean ice >../got; exit 0; }
put() { echo $2 >new; mv new $1; }
s=0
round() { s=$((s + 1)); put ocean $s; sleep $1; put ice $s; sleep 1; }
round 0.2; round 0.2; sh ../await 2; round 0.2
if [ -n "$CONTROL" ]; then round 0.2; else round 2; fi
round 2; round 0.2
sh ../await 6; exit 1
M
run --watch ocean --watch ice -- sh ../model.sh >../log 2>&1 </dev/null; rc=$?; cat ../log
[ $rc = 0 ] && [ "$(uniq ../got | wc -l)" = 1 ] && right "the job resumed from step $(uniq ../got)"
[ $rc = 70 ] || no_setup "status $rc"
wrong "one crash ended a healthy job with status $rc"
