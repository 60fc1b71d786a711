#!/bin/bash
# A watched model begins its month at step 1, writes a set at step 3, and packs the month at step 5, all between two of its watcher's listings.
# The watcher is stopped meanwhile, as by a slow directory. The model is killed at step 7, once step 3 is saved or refused.
# Wrong: step 3 is saved without the month. The resumed model packs its steps 4 and 5 over it, so the rows 1 to 3 are in no file, with status 0.
# Right (promise 14): the month has each step once. With CONTROL=1 the watcher runs, and the model waits until that has seen the month.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'SH'
pause() { touch ../$1; until [ -e ../$2 ]; do sleep 0.05; done; }
pause ready go
for step in $(seq $((KEDGE_RESTORED_STEP + 1)) 9); do
  echo "$step row" >>hist.$((step / 6)).txt
  case $step in
    3 | 9) echo $step >restart.$step; touch done.$step ;;
    5) [ -z "$CONTROL" ] || sh ../await 3; gzip -f hist.0.txt ;;
    7) if [ $KEDGE_LAUNCH = 1 ]; then pause packed go; sh ../await 3; kill -KILL $$; fi ;;
  esac
done
SH
run --ranks 1 --start-from none --watch 'restart.{step}' --done 'done.{step}' --check 'test -s "$1"' --output 'hist.*.txt={step} ' --output-series 'hist.*.txt' -- sh -e ../model.sh >"$T/log" 2>&1 & job=$!
descendants() { local child; for child in $(pgrep -P "$1"); do echo "$child"; descendants "$child"; done; }
is_stopped() { ! grep -qs '^State:.[^T]' /proc/"$1"/task/*/status; }
await test -e ../ready
for pid in $(descendants $job); do [[ $(tr '\0' '\n' <"/proc/$pid/cmdline" | sed -n 2p) != watch* ]] || watcher=$pid; done 2>/dev/null
control || { kill -STOP "$watcher" && await is_stopped "$watcher"; } || no_setup "no watcher"
touch ../go; await test -e ../packed
kill -CONT "$watcher"
wait $job; status=$?; cat ../log
rows=$(zcat hist.0.txt.gz | cut -d' ' -f1 | xargs)
[ "$rows" = "1 2 3 4 5" ] && right "status $status, and the month has each step once"
wrong "status $status, the month has the steps $rows, and $(grep -rlx '1 row' . | wc -l) files have the row of step 1"
