#!/bin/bash
# The store is away for longer than --node-wait during the last drain of a job that has been stopped.
# Wrong: `kedge run` exits with 1, "any other error", so a loop or a workflow tool that tries again on 75 ends the campaign.
# Right (launching.md: "It then exits with 75, and the copies stay on the nodes"). With CONTROL=1 the deadline ends the wait instead, which gives 75.
. "$(dirname "$0")/../../lib/lib.sh" keeper-job served
rm -r "$S"; serve_store
S=$served
run_flags[1]=$S
new_store
limit=(--node-wait 10s); control && limit=(--deadline 25s)
large a "${limit[@]}"
save_up_to a 2
await holds list "j[-1]['step'] == 2 and j[-1]['state'] == 'durable'"
kill -9 "$server"
save_up_to a 3
kill -USR1 "$a"
within 200 is_over "$a" || wrong "it has not ended: $(logs)"
wait "$a"; status=$?
logs
[ $status = 75 ] || wrong "status $status"
right "status 75"
