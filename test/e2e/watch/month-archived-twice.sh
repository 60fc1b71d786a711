#!/bin/bash
# A watched model uses one name for every month. At the step after a month's last set, it packs the month under the next free number.
# Step 4 is saved, and the model is killed at step 6.
# Wrong: Kedge learns only by a launch that the model packs its month again, and that launch leaves an empty month in the archive. The status is 0.
# Right (promise 14): the archive has the month once, if need be after a refusal that names the files to delete. CONTROL=1 leaves the kill out.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'SH'
is_held() { find /proc/[0-9]*/fd -lname "$PWD/hist.txt" 2>/dev/null | grep -q .; }
for step in $(seq $((KEDGE_RESTORED_STEP + 1)) 7); do
  [ $step != 5 ] || { gzip <hist.txt >archive/$(ls archive | wc -l).gz; rm hist.txt; }
  echo "$step row" >>hist.txt
  until is_held; do sleep 0.05; done # a month is longer than a listing
  case $step in 4 | 7) echo $step >restart.$step; touch done.$step ;; esac
  case $CONTROL$KEDGE_LAUNCH:$step in 1:6) sh ../await 4; kill -KILL $$ ;; esac
done
SH
mkdir archive
job() { run --ranks 1 --start-from none --watch 'restart.{step}' --done 'done.{step}' --check 'test -s "$1"' --output 'hist.txt={step} ' -- sh -e ../model.sh; }
job >"$T/log" 2>&1; status=$?
cat "$T/log"
if [ $status != 0 ]; then
  grep -q 'archive/1.gz.*archive/0.gz' "$T/log" || wrong "status $status, and the files to delete are not named"
  rm archive/[01].gz
  CONTROL=1 job || wrong "the job does not go on as advised"
fi
[ "$(zcat archive/* | xargs)" = "1 row 2 row 3 row 4 row" ] || wrong "the archive has: $(zcat archive/* | xargs)"
for month in archive/*; do [ -n "$(zcat "$month")" ] || wrong "status 0, and $month is empty"; done
right "no packed month is empty"
