#!/bin/bash
# A watched job crashes once, in its last set. During the relaunch the first node freezes, just as its watcher moves that set aside.
# A spare takes over, and writes the set again. Then the node thaws.
# Wrong: the old watcher moves the live launch's set aside, so the job's last restart file is not in its place.
# Right (promise 9): status 0, with the set in its place and durable. With CONTROL=1 the node never thaws.
# Needs: strace
. "$(dirname "$0")/../../lib/lib.sh" hosts
# strace only widens the moment before the rename, so that the freeze can meet it.
mv ../shell ../plain-shell
cat >../shell <<'M'
[[ $1 = h1 && -e $T/crashed && $* == *watch* ]] &&
  exec strace -f -o "$T/trace" -e trace=renameat -e inject=renameat:delay_enter=2s bash "$T/plain-shell" "$@"
exec bash "$T/plain-shell" "$@"
M
cat >../model.sh <<'M'
[ $KEDGE_RANK = 0 ] || exit 0
for step in $(seq $((KEDGE_RESTORED_STEP + 1)) 3); do echo $step >restart.$step; done
[ $KEDGE_LAUNCH != 1 ] || { : >restart.4; sh ../await 2; touch ../crashed; exit 1; }
touch ../rewritten
until [ -e ../finish ]; do sleep 0.1; done
M
run --watch 'restart.{step}' --start-from none --check 'test -s "$1"' -- sh ../model.sh >../log 2>&1 & job=$!
within 40 grep -qs 'restart\.3' ../trace || no_setup "$(cat ../log)"
echo FROZEN >"$G/h1/freezer.state"
await test -e ../rewritten
control || { echo THAWED >"$G/h1/freezer.state"; within 10 test ! -e restart.3; }
touch ../finish
wait $job; status=$?; cat ../log
[[ $status = 0 && -e restart.3 && $(steps durable) == *3 ]] && right "the last set is in its place"
wrong "status $status, the durable steps are $(steps durable), and the directory has $(echo restart.*)"
