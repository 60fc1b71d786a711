#!/bin/bash
# Two watched jobs, as of a job array, run in one directory. Each has its own store, restart files and output. Job a crashes once
# before its first set is saved. Job b has meanwhile overwritten .kedge-first.json, so a's relaunch takes what the failed launch
# wrote for input: its output is not cut back, and it exits with 0 with steps in it twice.
# Right: both jobs finish, and a.out has each step once. CONTROL=1 leaves job b out.
. "$(dirname "$0")/../../lib/lib.sh"
new_store store-a; new_store store-b
first_at_exit 'touch "$T/go"'
cat > model.sh <<'M'
step=$KEDGE_RESTORED_STEP
while [ $step -lt 30 ]; do
  step=$((step + 1)); sleep 0.1
  echo $step >> $1.out
  if [ $1$step$KEDGE_LAUNCH = a71 ]; then until [ -e go ]; do sleep 0.1; done; exit 1; fi
  if [ $((step % 10)) = 0 ]; then sleep 0.05; echo "state $step" > $1.restart.$step; fi
done
M
job() { KEDGE_SOCKET=$T/$1.sock timeout -k 10 110 "$K" run --store "$T/store-$1" --agent "--dir $T/disk-$1" --watch "$1.restart.{step}" --start-from none --check 9 --output "$1.out={step}" -- sh model.sh $1 >$1.log 2>&1; }
wait_for() { for _ in $(seq 1200); do [ -e $1 ] && return; sleep 0.1; done; return 1; }
job a & a=$!
wait_for a.out || { cat a.log; exit 2; }
if [ -z "$CONTROL" ]; then job b & wait_for b.out; fi
touch go; wait $a; rc=$?; wait
cat a.log
[ $rc = 124 ] && exit 2
[ $rc = 0 ] || { echo "WRONG: job a failed, with status $rc"; exit 1; }
[ -n "$CONTROL" ] || [ "$(xargs < b.out)" = "$(seq 30 | xargs)" ] || { cat b.log; echo "WRONG: job b did not finish with each step once"; exit 1; }
[ "$(xargs < a.out)" = "$(seq 30 | xargs)" ] && { echo "RIGHT: a.out has each step once"; exit 0; }
echo "WRONG: exit 0, and a.out has $(wc -l < a.out) lines for 30 steps: $(head -16 a.out | xargs) ..."; exit 1
