#!/bin/bash
# A watched job with an --output is stopped after its first set and before its second, so nothing is saved yet. `kedge run` exits with 75,
# "to be resumed by the same command". The same command then gives up with 70, every time. (Its advice, to delete .kedge-first.json,
# restarts the job at step 0 with the output uncut.) A requeue after the first node's death meets the same.
# Right: the same command resumes, and each step is there once. CONTROL=1 stops the job after its third set.
. "$(dirname "$0")/../../lib/lib.sh"
new_store
export KEDGE_SOCKET=$T/own.sock
cat > model.sh <<'M'
step=$KEDGE_RESTORED_STEP
while [ $step -lt 40 ]; do
  step=$((step + 1)); sleep 0.1; echo $step >> out.txt
  [ $step = "$LONG_STEP" ] && touch busy && sleep 60
  if [ $((step % 10)) = 0 ]; then sleep 0.05; echo "state $step" > restart.$step; fi
done
M
cmd=("$K" run --store "$T/store" --agent "--dir $T/disk" --stop-wait 1s --watch 'restart.{step}' --start-from none --check 9 --output 'out.txt={step}' -- sh model.sh)
LONG_STEP=$([ -n "$CONTROL" ] && echo 35 || echo 15) "${cmd[@]}" >log 2>&1 & first=$!
for _ in $(seq 1200); do [ -e busy ] && break; sleep 0.1; done
kill -TERM $first; wait $first; rc=$?
[ $rc = 75 ] || { cat log; exit 2; }
timeout -k 10 110 "${cmd[@]}" >>log 2>&1; rc=$?
cat log
[ $rc = 0 ] && [ "$(xargs < out.txt)" = "$(seq 40 | xargs)" ] && { echo "RIGHT: it resumed, and has each step once"; exit 0; }
echo "WRONG: 75, and then $rc: $(tail -1 log)"; exit 1
