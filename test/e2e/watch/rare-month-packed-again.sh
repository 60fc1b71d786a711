#!/bin/bash
# A watched model with --output-flushed logs rare events under one name, and packs the log at the step after a month's last set.
# It is killed before the next month's first event, so nothing shows whether that month is to have any.
# Wrong: it packs an empty file over the month when it resumes, and the job ends with 0.
# Right (promise 14): the job ends with 70, and asks. With the answer, the month has its rows.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'SH'
is_held() { find /proc/[0-9]*/fd -lname "$PWD/events.txt" 2>/dev/null | grep -q .; }
for step in $(seq $((KEDGE_RESTORED_STEP + 1)) 7); do
  [ $step != 5 ] || { gzip <events.txt >month.gz; rm events.txt; }
  : >>events.txt
  case $step in 2 | 3 | 7) echo "$step storm" >>events.txt ;; esac
  until is_held; do sleep 0.05; done # a month is longer than a listing
  case $step in 4 | 7) echo $step >restart.$step ;; esac
  if [ $step = 6 ] && mkdir ../killed 2>/dev/null; then echo 6 >restart.6; : >restart.7; sh ../await 4; kill -KILL $$; fi
done
SH
job() { run --ranks 1 --start-from none --watch 'restart.{step}' --check 'test -s "$1"' --output 'events.txt={step} ' --output-flushed -- sh -e ../model.sh >"$T/log" 2>&1; status=$?; cat "$T/log"; }
steps() { echo $(zcat month.gz | cut -d' ' -f1) / $(cut -d' ' -f1 events.txt); }
job
[ $status = 70 ] || wrong "status $status, and the months have $(steps)"
mkdir "$(sed -n 's/.*If so, make the directory \([^,]*\),.*/\1/p' "$T/log" | tail -n 1)" || wrong "the log names no way on"
job
[ "$status $(steps)" = "0 2 3 / 7" ] || wrong "status $status with the answer, and the months have $(steps)"
right "the job has asked, and the month has its rows"
