#!/bin/bash
# A program makes the empty directory of its next set when it begins an interval, appends its steps to an output, and then writes the set's file there.
# Kedge dates the set by its directory, and finds that the output has grown since. Release 0.3.0 saved these sets.
# Wrong: no set is saved, and the job ends with 70. Right: it resumes, and has each step once. With CONTROL=1 the directory is made just before its file.
. "$(dirname "$0")/../../lib/lib.sh" run refusals
refused 'out.txt={step}' --watch 'restart.{step}' --output out.txt
cat > ../model.sh <<'M'
for step in $(seq $((KEDGE_RESTORED_STEP + 1)) 5); do
  [ -n "$CONTROL" ] || mkdir -p restart.$step
  sleep 0.3; echo $step >>out.txt; sleep 0.3
  mkdir -p restart.$step; echo $step >restart.$step/state; sleep 0.3
  [ $KEDGE_LAUNCH$step != 14 ] || { sh ../await 2; exit 1; }
done
M
run --watch 'restart.{step}' --start-from none --check 2 --output 'out.txt={step}' -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
grep -q 'launch 2' ../log || no_setup "there was no relaunch"
[ $rc = 0 ] && grep -q 'resumed from' ../log && [ "$(xargs <out.txt)" = "1 2 3 4 5" ] && right "it resumed, and each step is there once"
wrong "status $rc, $(grep -c 'is not saved' ../log) sets were not saved, and the output has $(xargs <out.txt)"
