#!/bin/bash
# A job saves steps 100, 200 and 300 (tag 1). The operator rolls back to step 100 for a trial, which saves its own step 200 (tag 2), and then
# gives the trial up by rolling forward to step 300. The job goes on, so it descends from the first step 200.
# Wrong: `kedge.open(store, step=200)` and `kedge rollback --step 200` take the abandoned trial's step 200.
# Right (data.md): "Of several checkpoints with one step, step= takes the one that the job went on from."
# With CONTROL=1 the trial saves step 201 instead.
. "$(dirname "$0")/../../lib/lib.sh" pair
pair_up && TAG=1 pair_job p100 durable p200 durable p300 durable >log || no_setup "$(cat log)"
own=$(id_of 200)
op rollback --step 100 && TAG=2 pair_job "p$((200 + ${CONTROL:-0}))" durable >log || no_setup "$(cat log)"
op rollback --step 300 && TAG=1 pair_job 400 durable >log && grep -q "restored step 300 tag 1" log || no_setup "$(cat log)"
op list
read_id=$(PATH=$P/bin:$PATH PYTHONPATH=$P/share/kedge/python python3 -c "import kedge; print(kedge.open('$S', step=200).id)") || no_setup "no reader"
op rollback --step 200 && pair_job | tee log
got=$(grep -m1 -o "restored step [0-9]* tag [0-9]*" log)
[[ $read_id == "$own" && $got == "restored step 200 tag 1" ]] && right "$got"
wrong "the job's own step 200 is $own, with tag 1; readers open $read_id, and after a rollback to that step the job $got"
