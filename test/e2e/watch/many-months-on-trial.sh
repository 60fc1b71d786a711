#!/bin/bash
# A watched model has five outputs with fixed names. In each month's last step it writes a set and renames them all. It is killed once step 4 is saved.
# Wrong: each output's trial costs a launch of its own, so the job gives up.
# Right (promise 14): status 0, and each month has its own rows. CONTROL=1 leaves the kill out.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'SH'
is_held() { find /proc/[0-9]*/fd -lname "$PWD/$1" 2>/dev/null | grep -q .; }
for step in $(seq $((KEDGE_RESTORED_STEP + 1)) 9); do
  for name in a b c d e; do
    echo "$step row" >>$name.txt
    until is_held $name.txt; do sleep 0.05; done # a month is longer than a listing
  done
  if [ $((step % 4)) = 0 ]; then
    echo $step >restart.$step
    for name in a b c d e; do mv $name.txt $name.$((step / 4)); done
    touch done.$step
  fi
  case $CONTROL$KEDGE_LAUNCH:$step in
    1:5) sh ../await 4; kill -KILL $$ ;;
    *:6) echo $step >restart.$step; touch done.$step ;;
    *:7) sh ../await 6 ;;
  esac
done
SH
run --ranks 1 --start-from none --watch 'restart.{step}' --done 'done.{step}' --check 'test -s "$1"' --output '?.txt={step} ' -- sh -e ../model.sh >"$T/log" 2>&1; status=$?
cat "$T/log"
for name in a b c d e; do
  rows=$(cut -d' ' -f1 $name.1 $name.2 $name.txt | xargs)
  [ "$status $rows" = "0 $(seq 9 | xargs)" ] || wrong "status $status, and $name has the steps $rows"
done
right "status 0, and each month has its own rows"
