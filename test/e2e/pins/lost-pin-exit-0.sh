#!/bin/bash
# Step 10 is pinned and durable. Weeks later a purge takes its directory from the store; the nodes have long dropped it.
# The next agents see that, and list the pin as lost. `kedge run` still exits with 0 and says nothing of it, and so do
# `kedge drain --wait` and `kedge clean`.
# Right (promise 13: "`kedge run` exits with 0 only if the job's last checkpoint and every pin are durable"; the three
# commands "wait for every pin, and fail if one cannot get there"): they fail by themselves, and name the pin, until it is back
# or is unpinned. The job's own checkpoint still becomes durable. CONTROL=1 purges nothing, and all three exit with 0.
. "$(dirname "$0")/../../lib/lib.sh" pair
pair_up && pair_job p10 durable 20 durable 30 durable 40 durable >log && op clean >>log || no_setup "$(cat log)"
id=$(id_of 10)
pair_down
[ -n "$CONTROL" ] || rm -r "$S"/checkpoints/$id-* || no_setup "no such directory"
pair_up --restore-wait 5s || wrong "the agents do not start"
op list
pair_job 50 durable >ran; ran=$?
op drain --wait >drained 2>&1; drained=$?
op clean >cleaned 2>&1; cleaned=$?
cat ran drained cleaned
# told STATUS OUTPUT: it failed by itself, not by a timeout or a crash, and named the pin
told() { [ $1 != 0 ] && [ $1 -lt 124 ] && ! grep -q '^panic' $2 && grep -qE "$id|step 10\b" $2; }
[[ " $(steps durable) " == *" 50 "* ]] || wrong "the job's own step 50 is not durable"
if [ -n "$CONTROL" ]; then [[ $ran$drained$cleaned == 000 && " $(steps durable) " == *" 10 "* ]] && right "the pin is durable"
else told $ran ran && told $drained drained && told $cleaned cleaned && right "all three fail, and name the pin"; fi
wrong "run exited with $ran, drain --wait with $drained and clean with $cleaned; with a lost pin, each must fail and name it"
