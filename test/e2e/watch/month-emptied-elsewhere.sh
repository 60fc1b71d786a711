#!/bin/bash
# As month-emptied-unseen.sh, but another machine packs the month and empties it. Its stand-in reads the file by a name in another directory, which no watcher hears.
# Wrong: the resumed job packs an empty file over the month, with status 0.
# Right (promise 14): the month keeps its rows. With CONTROL=1 the job's own node packs it.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'SH'
# The watcher stands still from before the set until the month is empty, as it does between two listings.
watcher=$(for p in $(pgrep -f 'kedge watcher'); do [ "$(readlink /proc/$p/cwd)" != "$PWD" ] || echo $p; done)
stop() { kill -STOP $watcher; for p in $watcher; do while grep -h '^State' /proc/$p/task/*/status | grep -qv stopped; do sleep 0.05; done; done; }
for step in $(seq $((KEDGE_RESTORED_STEP + 1)) 7); do
  if [ $step = 5 ]; then
    month=hist.txt; [ -n "$CONTROL" ] || { month=../elsewhere; ln -f hist.txt $month; }
    gzip <$month >month.gz; : >$month; kill -CONT $watcher
  fi
  echo "$step row" >>hist.txt
  case $step in
    4 | 7) [ $step = 7 ] || stop; echo $step >restart.$step; touch done.$step ;;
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
