#!/bin/bash
# A program appends a step's line, writes state.tmp, and renames that to state.STEP. It crashes while it writes the last set, and so leaves state.tmp behind.
# The relaunch empties and writes that file again. Kedge dates the set by the file's birth in the launch before, and finds that the output has grown since.
# Wrong: the first set after such a crash is not saved, and if it is the last, the finished job ends with 70. Right: status 0. With CONTROL=1 the crash leaves no file.
. "$(dirname "$0")/../../lib/lib.sh" run
cat > ../model.sh <<'M'
last=$KEDGE_RESTORED_STEP
for step in $(seq $((last + 1)) 3); do
  echo $step >>out.txt; sleep 0.3
  [ $KEDGE_LAUNCH$step != 13 ] || { sh ../await 2; [ -n "$CONTROL" ] || : >state.tmp; sleep 0.1; exit 1; }
  echo $step >state.tmp; mv state.tmp state.$step; sleep 1
done
M
run --watch 'state.{step}' --start-from none --check 2 --done 'state.{step}' --output 'out.txt={step}' -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
grep -q 'resumed from.*step 2' ../log || no_setup "there was no relaunch from step 2"
[ $rc = 0 ] && [ "$(xargs <out.txt)" = "1 2 3" ] && right "the job finished"
wrong "status $rc, and the output has $(xargs <out.txt)"
