#!/bin/bash
# The new allocation of a hand-over dies before its model has restored. An operator's script runs `kedge pin` every 10 s.
# Its first command races the old agents for the lapsed lease. Those are paused for 3 s, so that it wins.
# Wrong: each command says that no agents are running, and claims an epoch in the store. That restarts the old agents' wait, so
# they never take the job back, and it stands still.
# Right (promise 16): if the new allocation fails first, the old one goes on.
# CONTROL=1 leaves the commands out.
. "$(dirname "$0")/../../lib/lib.sh" run
unset KEDGE_SOCKET
run_flags=(--store "$S" --shell "$K local shell --dir $T/hosts" --ranks 2)
build counter.c job/model
export EVERY=10 AGREE=$T
below() { local child; for child in $(pgrep -P "$1"); do echo "$child"; below "$child"; done; }

"$K" run "${run_flags[@]}" --hosts a,b -- ./model 1000000 >old.log 2>&1 & old=$!
await holds status "j['floor']"
"$K" run "${run_flags[@]}" --hosts c,d --take-over -- sleep 100 >new.log 2>&1 & new=$!
await grep -q 'has the job' old.log
await grep -q 'launch 1' new.log
paused=($(below $old))
kill -STOP "${paused[@]}"
kill -KILL $new; wait $new
newest=$(op list --store-only --json | python3 -S -c "import json,sys; print(json.load(sys.stdin)[-1]['id'])")
if ! control; then
  while true; do op pin "$newest"; sleep 10; done >pins.log 2>&1 &
fi
sleep 3
kill -CONT "${paused[@]}"
within 70 grep -q 'launch 2' old.log || wrong "after 70 s the old allocation has not taken the job back; $(grep -c 'no agents are running' pins.log) commands said that no agents are running"
right "the old allocation went on"
