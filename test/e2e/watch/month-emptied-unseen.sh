#!/bin/bash
# As month-packed-and-emptied.sh, but the set and the packing both fall between two of the watcher's listings.
# Wrong: the resumed model packs an empty file over the month, with status 0.
# Right (promise 14): the month keeps its rows.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'SH'
for step in $(seq $((KEDGE_RESTORED_STEP + 1)) 7); do
  if [ $step = 5 ]; then gzip <hist.txt >month.gz; : >hist.txt; kill -CONT $PPID; fi
  echo "$step row" >>hist.txt
  case $step in
    4 | 7) [ $step = 7 ] || kill -STOP $PPID; echo $step >restart.$step; touch done.$step ;;
    5) sh ../await 4 ;;
    6) mkdir ../killed 2>/dev/null && kill -KILL $$ ;;
  esac
done
SH
run --ranks 1 --start-from none --watch 'restart.{step}' --done 'done.{step}' --check 'test -s "$1"' --output 'hist.txt={step} ' -- sh ../model.sh >"$T/log" 2>&1; status=$?
cat "$T/log"
[ -d ../killed ] || no_setup "the model was not killed"
rows=$(zcat month.gz | cut -d' ' -f1 | xargs)
[ "$rows" = "1 2 3 4" ] || wrong "status $status, and the month has the steps '$rows'"
right "the month has its rows"
