#!/bin/bash
# As leftover-temporary-bars-set, but the program fills a temporary directory, and renames that into place. Each run does one segment, and the second crashes before its rename.
# The relaunch writes the directory's file again. Kedge dates the set by that file's birth in the launch before, and finds that the output has grown since.
# Wrong: the first set after such a crash is not saved, and if it is the last, the finished job ends with 70. Right: status 0. With CONTROL=1 the crash leaves no file.
. "$(dirname "$0")/../../lib/lib.sh" run refusals
refused 'out.txt={step}' --watch 'restart.{step}' --output out.txt
cat > ../model.sh <<'M'
step=$((KEDGE_RESTORED_STEP + 1))
echo $step >>out.txt; sleep 0.3
mkdir -p new; echo $step >new/state; sleep 0.1
[ $KEDGE_LAUNCH$step != 12 ] || { [ -z "$CONTROL" ] || rm new/state; exit 1; }
mv new restart.$step
M
job() { run --watch 'restart.{step}' --start-from none --check 2 --output 'out.txt={step}' -- sh ../model.sh >>../log 2>&1; rc=$?; }
job; [ $rc != 0 ] || job; cat ../log
grep -q 'launch 2' ../log || no_setup "there was no relaunch"
[ $rc = 0 ] && [ "$(xargs <out.txt)" = "1 2" ] && right "the job finished"
wrong "status $rc, and the output has $(xargs <out.txt)"
