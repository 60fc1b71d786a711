#!/bin/bash
# A watched model appends to hist.part, renames that to hist.january at the month's end, which is step 5, and begins a new one. --output names both.
# Step 3 is saved. The model is killed at step 7.
# Wrong: the relaunch is refused, since hist.part does not begin with the saved rows, though hist.january does. One ordinary death ends the job with 70.
# Right (a kill "may cost time"): the job resumes, and ends with the files of an unbroken run. CONTROL=1 leaves the kill out.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'SH'
for step in $(seq $((KEDGE_RESTORED_STEP + 1)) 9); do
  echo "$step row" >>hist.part
  case $step in
    3 | 9) echo $step >restart.$step; touch done.$step ;;
    4) sh ../await 3 ;;
    5) mv hist.part hist.january ;;
    7) if [ -z "$CONTROL" ] && mkdir ../killed 2>/dev/null; then kill -KILL $$; fi ;;
  esac
done
SH
run --ranks 1 --watch 'restart.{step}' --start-from none --done 'done.{step}' --check 'test -s "$1"' --output 'hist.*={step} ' --output-flushed -- sh -e ../model.sh >"$T/log" 2>&1; status=$?
cat "$T/log"
control || [ -d ../killed ] || no_setup "the model was not killed"
rows=$(cut -d' ' -f1 hist.january hist.part | xargs)
[ $status = 0 ] && [ "$rows" = "1 2 3 4 5 6 7 8 9" ] && right "each step is there once"
wrong "status $status, with the steps $rows"
