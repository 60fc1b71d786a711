#!/bin/bash
# A watched model uses one name for every month. In the month's last step, it writes a set, renames the month, and begins the next with a header.
# So it does not rename that month again when it resumes. Step 4 is saved, and the model is killed at step 6, and again in its third launch.
# Wrong: the restore brings the month back for good, so that its rows are in the next one too, or the next one loses its header.
# Right (promise 14): each month has its header and its own rows. CONTROL=1 leaves the kills out.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'SH'
is_held() { find /proc/[0-9]*/fd -lname "$PWD/hist.txt" 2>/dev/null | grep -q .; }
[ "$KEDGE_RESTORED_STEP" != 0 ] || echo "# month 0" >hist.txt
for step in $(seq $((KEDGE_RESTORED_STEP + 1)) 9); do
  echo "$step row" >>hist.txt
  until is_held; do sleep 0.05; done # a month is longer than a listing
  if [ $((step % 4)) = 0 ]; then
    echo $step >restart.$step
    mv hist.txt month.$((step / 4 - 1)); echo "# month $((step / 4))" >hist.txt
    touch done.$step
  fi
  case $CONTROL$KEDGE_LAUNCH:$step in 1:6 | 3:6) sh ../await 4; kill -KILL $$ ;; esac
done
SH
run --ranks 1 --start-from none --watch 'restart.{step}' --done 'done.{step}' --check 'test -s "$1"' --output 'hist.txt={step} ' -- sh -e ../model.sh >"$T/log" 2>&1; status=$?
cat "$T/log"
rows=$(cat month.0 month.1 hist.txt | sed 's/ row//; s/# month /m/' | xargs)
[ "$status $rows" = "0 m0 1 2 3 4 m1 5 6 7 8 m2 9" ] && right "status 0, and each month has its own rows"
wrong "status $status, and the months have $rows"
