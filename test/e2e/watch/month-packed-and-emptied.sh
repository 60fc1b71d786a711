#!/bin/bash
# A watched model packs a month at the step after its last set, and empties the file in place. It is killed two steps later,
# and once more after it has packed the month again.
# Wrong: the resumed model packs an empty file over the month, with status 0.
# Right (promise 14): the restore is refused before that. Once the month has been unpacked as the message asks, each step is there once.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'SH'
for step in $(seq $((KEDGE_RESTORED_STEP + 1)) 7); do
  if [ $step = 5 ]; then gzip <hist.txt >month.gz; : >hist.txt; fi
  echo "$step row" >>hist.txt
  case $step in
    4 | 7) echo $step >restart.$step; touch done.$step; sleep "${PACKING_S:-5}" ;; # a real month takes seconds to pack
    5) sh ../await 4 ;;
    6) mkdir ../killed.$TURN 2>/dev/null && kill -KILL $$ ;;
  esac
done
SH
job() { TURN=$1 run --ranks 1 --start-from none --watch 'restart.{step}' --done 'done.{step}' --check 'test -s "$1"' --output 'hist.txt={step} ' -- sh ../model.sh >"$T/log" 2>&1; }
steps() { echo $(zcat month.gz | cut -d' ' -f1) / $(cut -d' ' -f1 hist.txt); }
job 1; status=$?
cat "$T/log"
[ "$(steps)" = "1 2 3 4 / 5 6" ] || wrong "status $status, and the months have $(steps)"
[ $status != 0 ] && grep -q 'put the file back' "$T/log" || wrong "status $status, with no word on the month"
mv hist.txt later.txt; zcat month.gz >hist.txt
job 2 || wrong "status $? with the month in place: $(cat "$T/log")"
cat "$T/log"
[ "$(steps)" = "1 2 3 4 / 5 6 7" ] || wrong "the months have $(steps)"
right "the refusal came first, and its way on works"
