#!/bin/bash
# A program makes a set's directory, and leaves the file in it to a writer in the background. It has logged the next step by the time that the file is begun.
# Wrong: Kedge dates the set from the file, and a restore keeps that step in the output, which then has it twice, with status 0.
# Right (docs/run.md): such a set is not saved, or is saved with the right length. With CONTROL=1 the program waits for the writer.
. "$(dirname "$0")/../../lib/lib.sh" run
cat > ../model.sh <<'M'
for step in $(seq $((KEDGE_RESTORED_STEP + 1)) 6); do
  echo $step >>out.txt; sleep 0.6
  mkdir restart.$step
  { sleep 0.4; seq 5000 >restart.$step/state; } &
  [ -z "$CONTROL" ] || wait
  sleep 0.2
  [ $KEDGE_LAUNCH$step != 14 ] || { wait; sh ../await 2; exit 1; }
done
wait
M
run --watch 'restart.{step}' --start-from none --check 23893 --output 'out.txt={step}' -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
grep -q 'launch 2' ../log || no_setup "there was no relaunch"
[ "$(xargs <out.txt)" = "1 2 3 4 5 6" ] && right "each step is there once, with status $rc"
wrong "status $rc, and the output has $(xargs <out.txt)"
