#!/bin/bash
# With no agents, the operator gives `kedge rollback --step 10 --pin-newer --timeout 3s`. The store stalls as the manifest is written, and the command times out.
# Wrong: half of it takes effect. Step 20 is pinned as "left by a rollback to step 10", and yet the job resumes from step 20.
# Right (operate.md): a rollback that has timed out takes effect "only as a whole".
# With CONTROL=1 the store does not stall.
# Needs: strace.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank
run -- ../rank 10 durable 20 || no_setup "the first run fails"
clock_was_fast # so that the rollback's ID is known
manifest=$(echo "$S/checkpoints/$(id_of 10)"-*)/manifest-$(first_id_in $((fast_epoch + 1)))
limit=3s stall=(strace -f -o /dev/null -P "$manifest" -P "$manifest.copy" -e 'inject=/^(rename|link):delay_enter=8s:error=ETIMEDOUT')
control && limit=100s stall=()
"${stall[@]}" "$K" rollback --store "$S" --step 10 --pin-newer --timeout $limit; status=$?
control || [ $status != 0 ] || no_setup "the rollback did not fail"
echo "status $status"; op list
run -- ../rank >second || no_setup "the second run fails"
op list
pinned=$(ask list "*[c['step'] for c in j if c['pinned']]") resumed=$(sed -n 's/^rank 0 restored step \([0-9]*\).*/\1/p' second)
case $resumed:$pinned in 10:20 | 20:) right "the job resumed from step $resumed, with the pins [$pinned]" ;; esac
wrong "the job resumed from step $resumed, and the rollback's pins are [$pinned]"
