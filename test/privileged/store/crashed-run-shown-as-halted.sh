#!/bin/bash
# A job is halted. Its ranks are then started by hand, and all nodes die before their first checkpoint.
# Wrong: the page says that the job was stopped by `kedge halt`, which holds off the alert.
# Right (K3): it says that no leader answers.
# With CONTROL=1 the ranks make a checkpoint durable first.
. "$(dirname "$0")/../../lib/lib.sh" pair dashboard
build counter.c
pair_up || no_setup "no agents"
EVERY=5 "$K" run --dir "$T/k" --ranks 1 -- ./model 100000 >log 2>&1 & run=$!
await holds status "j['run']['last_id']"
op halt || no_setup "no halt"
wait $run
halted=$(ask status "j['floor']")
every=100000; control && every=5
EVERY=$every "$K" local exec --dir "$T/k" -- ./model 100000 >>log 2>&1 &
await holds status "j['summary']['running'] and j['run']['restored_id']"
! control || await holds status "j['floor'] > $halted"
op pin "$(ask status "j['floor']")" || no_setup "the store has not heard of the run"
cluster kill node0 node1
dashboard; load
[[ $(verdict) == *"no leader answers"* && $(verdict) != *stopped* ]] || wrong "the job has crashed, and the page says: $(verdict)"
right "$(verdict)"
