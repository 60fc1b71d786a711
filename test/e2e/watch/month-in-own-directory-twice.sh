#!/bin/bash
# As month-archived-twice.sh, but the next free number names a directory: archive/N/hist.gz.
# Wrong: the archive has the month twice and an empty one, with status 0.
# Right (promise 14): the month once, or a refusal. CONTROL=1 leaves the kill out.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'SH'
is_held() { find /proc/[0-9]*/fd -lname "$PWD/hist.txt" 2>/dev/null | grep -q .; }
for step in $(seq $((KEDGE_RESTORED_STEP + 1)) 7); do
  [ $step != 5 ] || { to=archive/$(ls archive | wc -l); mkdir $to; gzip <hist.txt >$to/hist.gz; rm hist.txt; }
  echo "$step row" >>hist.txt
  until is_held; do sleep 0.05; done # a month is longer than a listing
  case $step in 4 | 7) echo $step >restart.$step; touch done.$step ;; esac
  case $CONTROL$KEDGE_LAUNCH:$step in 1:6) sh ../await 4; kill -KILL $$ ;; esac
done
SH
mkdir archive
run --ranks 1 --start-from none --watch 'restart.{step}' --done 'done.{step}' --check 'test -s "$1"' --output 'hist.txt={step} ' -- sh -e ../model.sh >"$T/log" 2>&1; status=$?
cat "$T/log"
[ $status = 0 ] || { grep -q 'month twice' "$T/log" && right "the job is refused"; no_setup "status $status"; }
[ "$(zcat archive/*/* | xargs)" = "1 row 2 row 3 row 4 row" ] || wrong "status 0, and the archive has: $(zcat archive/*/* | xargs)"
right "the archive has the month once"
