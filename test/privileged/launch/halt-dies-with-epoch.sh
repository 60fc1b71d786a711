#!/bin/bash
# A script under `kedge run` is between two calls of `kedge files save`. `kedge halt` succeeds, and every agent restarts before `kedge run`,
# which is paused for that moment, has looked.
# Wrong: the halt is forgotten, and the job runs on. Right: the job stops, or `kedge halt` fails.
# CONTROL=1: the agents live.
. "$(dirname "$0")/../../lib/lib.sh" local
cluster up --nodes 5 --racks 5 --plain-store
cat >model <<'M'
mkdir -p state; kedge files restore state >/dev/null || exit
n=$(cat state/n 2>/dev/null || echo 0)
while n=$((n + 1)); do
  echo $n >state/n; kedge files save --step $n state >>saves 2>>errors || exit
  until sleep 0.5; [ -e go ]; do :; done
done
M
touch saves
"$K" run --dir "$T/k" --ranks 1 -- sh model >log 2>&1 & run=$!
has_saved() { (($(wc -l <saves) >= $1)); }
within 60 has_saved 1 || no_setup "$(cat log)"
sleep 1; kill -STOP $run
op halt || { kill -CONT $run; right "the halt is refused"; }
control || for verb in kill start; do for node in node{0..4}; do cluster $verb $node; done; done
await holds status "j['leader'] and not j.get('waiting')"
kill -CONT $run; touch go
is_settled() { [ ! -e /proc/$run ] || has_saved 30; }
within 100 is_settled
cat log
[ ! -e /proc/$run ] || wrong "the job still runs, $(($(wc -l <saves) - 1)) saves after the halt"
wait $run; right "it ended with $?"
