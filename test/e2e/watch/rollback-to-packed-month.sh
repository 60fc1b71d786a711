#!/bin/bash
# A watched model uses one name for every month, and packs a month at the step after its last set. The job is rolled back to such a set, whose spare has gone.
# Wrong: the resumed model packs an empty file over the month, with status 0.
# Right (promise 14): the restore is refused before that, and succeeds once the month has been unpacked as its message asks.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'SH'
is_held() { find /proc/[0-9]*/fd -lname "$PWD/hist.txt" 2>/dev/null | grep -q .; }
for step in $(seq $((KEDGE_RESTORED_STEP + 1)) 7); do
  if [ $step = 5 ]; then touch hist.txt; gzip <hist.txt >month.gz; rm hist.txt; fi
  echo "$step row" >>hist.txt
  until is_held; do sleep 0.05; done # a month is longer than a listing
  case $step in 4 | 7) echo $step >restart.$step; touch done.$step ;; 5) sh ../await 4 ;; esac
done
SH
job() { run --ranks 1 --start-from none --watch 'restart.{step}' --done 'done.{step}' --check 'test -s "$1"' --output 'hist.txt={step} ' -- sh -e ../model.sh >"$T/log" 2>&1; }
steps() { echo $(zcat month.gz | cut -d' ' -f1) / $(cut -d' ' -f1 hist.txt); }
job || no_setup "the first run: $(cat "$T/log")"
"$K" rollback --store "$T/store" --step 4 || no_setup "the rollback"
job; status=$?
cat "$T/log"
[ "$(steps)" = "1 2 3 4 / 5 6 7" ] || wrong "status $status, and the months have $(steps)"
[ $status != 0 ] && grep -q 'put the file back' "$T/log" || wrong "status $status, with no word on the month"
mv hist.txt later.txt; zcat month.gz >hist.txt
job || wrong "status $? with the month in place: $(cat "$T/log")"
[ "$(steps)" = "1 2 3 4 / 5 6 7" ] || wrong "the months have $(steps)"
right "the refusal came first, and its way on works"
