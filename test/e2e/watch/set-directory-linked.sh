#!/bin/bash
# A watched program writes a directory for each set. Between two runs the user moves the newest, restart.3, to another disk, and leaves a link to it.
# Wrong: Kedge finds the files in place, through the link, so it puts none back; and then it moves the link aside. The program is told to resume from
# set 3, which is not there. One that takes the newest directory resumes from 2, and its output has step 3 twice, with exit 0.
# Right: the set is there when the program starts, and the job finishes.
# CONTROL=1 moves the directory away, and leaves no link.
. "$(dirname "$0")/../../lib/lib.sh" run
cat > ../model.sh <<'M'
step=$(cat restart.*/state 2>/dev/null | sort -n | tail -1); step=${step:-0}
echo "told to resume from $KEDGE_RESTORED_STEP; the newest directory has $step"
while [ $step -lt $1 ]; do
  step=$((step + 1)); sleep 0.4; echo $step >> history; sleep 0.4; mkdir restart.$step; echo $step > restart.$step/state
done
M
job() { run --watch 'restart.{step}' --start-from none --check 2 --output 'history={step}' -- sh ../model.sh $1; }
job 3 || no_setup "the first run"
mkdir ../archive; mv restart.3 ../archive/; [ -n "$CONTROL" ] || ln -s ../archive/restart.3 restart.3
job 5; rc=$?
[ $rc = 124 ] && no_setup "timed out"; [ $rc = 0 ] || wrong "the run failed with status $rc"
[ "$(xargs < history)" = "1 2 3 4 5" ] && right "the output has each step once"
wrong "exit 0, and the output has steps $(xargs < history)"
