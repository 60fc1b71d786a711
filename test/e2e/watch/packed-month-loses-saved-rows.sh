#!/bin/bash
# A watched model appends to a file for each month, and packs it with `gzip -f` at the month's end, which is step 5. Step 3 is saved. The model is killed at step 7.
# Wrong: the restore takes hist.0.txt for one that the user has moved away, and begins it anew. The resumed model packs its steps 4 and 5 over hist.0.txt.gz.
# The saved rows 1 to 3 are then in no file at all, and the job ends with 0. Any death between a month's end and the next save does this.
# Right (promises 14 and 15): the month has each step once, or the job is refused and that file is left whole. CONTROL=1 leaves the kill out.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'SH'
for step in $(seq $((KEDGE_RESTORED_STEP + 1)) 9); do
  echo "$step row" >>hist.$((step / 6)).txt
  case $step in
    3 | 9) echo $step >restart.$step; touch done.$step ;;
    4) sh ../await 3 ;;
    5) gzip -f hist.0.txt ;;
    7) if [ -z "$CONTROL" ] && mkdir ../killed 2>/dev/null; then kill -KILL $$; fi ;;
  esac
done
SH
run --ranks 1 --watch 'restart.{step}' --start-from none --done 'done.{step}' --check 'test -s "$1"' --output 'hist.*.txt={step} ' --output-flushed -- sh -e ../model.sh >"$T/log" 2>&1; status=$?
cat "$T/log"
control || [ -d ../killed ] || no_setup "the model was not killed"
[ $status = 0 ] || [ $status = 70 ] || no_setup "the job gave $status"
rows=$(zcat hist.0.txt.gz | cut -d' ' -f1 | xargs)
[ "$rows" = "1 2 3 4 5" ] && right "status $status, and the month has each step once"
wrong "status $status, the month has the steps $rows, and $(grep -rlx '1 row' . | wc -l) files have the saved row of step 1"
