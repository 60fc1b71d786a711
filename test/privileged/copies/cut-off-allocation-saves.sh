#!/bin/bash
# The nodes of an allocation stand still, and lose their way to the store. A new allocation takes the job over, makes step 100 durable, and ends.
# The old nodes wake.
# Wrong: their run, which was replaced, is told that its checkpoints are saved, with IDs below one that is durable. None can ever be restored.
# Right (promises 5 and 9): no save is reported to the old run.
# With CONTROL=1 the new allocation still runs when they wake.
. "$(dirname "$0")/../../lib/lib.sh" served agents
mkdir store; new_store; store_made=1; serve_store
for n in 0 1 2; do S=$served agent old$n r$n old --nodes 3 --restore-wait 3s; done
await test -S old0.sock
S=$served GO_ON=1 WAIT=60 TRY=10 KEDGE_REQUIRED_TIMEOUT=10 launch first old0 1 durable awaitwoken r2 sleep5 r3 sleep5 r4; first=${job[0]}
await said first "durable step 1"
kill -STOP "${pid[old0]}" "${pid[old1]}" "${pid[old2]}"; kill -9 $server
for n in 0 1 2; do agent new$n r$n new --nodes 3 --restore-wait 3s; done
await test -S new0.sock
play second new0 100 durable || no_setup "the new allocation did not take over: $(cat second)"
control || stop new0 new1 new2
kill -CONT "${pid[old0]}" "${pid[old1]}" "${pid[old2]}"
sleep 5; touch woken; wait "$first"; cat first
said first "saved step [2-4]" || right "the replaced run was told of no save"
wrong "after $(grep -o 'durable step.*' second), the replaced run was told: $(grep -o 'saved step [2-4].*' first | xargs)"
