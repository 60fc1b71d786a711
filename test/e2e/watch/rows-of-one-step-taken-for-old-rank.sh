#!/bin/bash
# A watched model writes two rows at each step, each of which begins with the step. Its node is lost before its first set, so later launches hide their outputs.
# Wrong: each launch begins the file, and its two rows of one step are taken for an old rank's. Only the last try, which hides nothing, gets on. Release 0.6.0 takes two launches.
# Right (promise 14): one relaunch, and each row once. With CONTROL=1 each step has one row.
. "$(dirname "$0")/../../lib/lib.sh" local
cluster up --nodes 1 --spares 2
mkdir job; cd job
stations=$(control && echo north || echo north south)
cat >../model.sh <<'SH'
[ "$KEDGE_LAUNCH" != 1 ] || { touch ../begun; exec sleep infinity; }
for step in $(seq $((KEDGE_RESTORED_STEP + 1)) 6); do
  for station; do echo "$step $station"; done >>hist.txt
  [ $((step % 2)) != 0 ] || { echo $step >restart.$step; touch done.$step; }
done
SH
timeout 110 "$K" run --dir "$T/k" --spares 2 --ranks 1 --start-from none --watch 'restart.{step}' --done 'done.{step}' --check 'test -s "$1"' \
  --output 'hist.txt={step} ' -- sh -e ../model.sh $stations >"$T/log" 2>&1 &
await test -e ../begun
cluster kill node0
wait $!; status=$?
cat "$T/log"
launches=$(grep -c ' launch [0-9]*: ' "$T/log")
[ "$status $launches" = "0 2" ] || wrong "status $status after $launches launches"
[ "$(cat hist.txt)" = "$(for step in {1..6}; do for station in $stations; do echo "$step $station"; done; done)" ] || wrong "the rows are $(xargs <hist.txt)"
right "one relaunch, and each row once"
