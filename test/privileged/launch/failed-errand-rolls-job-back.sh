#!/bin/bash
# A job's file of settings has `fall-back = 1`. The job has finished at step 30, and has never crashed. The operator gives `kedge pin` under `kedge run`, and mistypes the ID.
# Wrong: the refusal counts as a crash of the job. After three, `kedge run` rolls the job back to step 20, which exports and restores then take.
# Right (promise 4): the command fails, and the job stays at step 30.
# With CONTROL=1 the ID is right.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank
printf '[run]\nfall-back = 1\n' >"$T/kedge.conf"
export KEDGE_CONFIG=$T/kedge.conf
run -- ../rank 10 20 30 >log 2>&1 || no_setup "the job fails: $(tail -n 3 log)"
id=$(id_of 30); control || id=${id}0
run -- "$K" pin "$id"
op list
run -- ../rank >log 2>&1 || no_setup "the last run fails: $(tail -n 3 log)"
grep -q '^rank 0 restored step 30 ' log || wrong "step 30 was durable, and after a mistyped pin, $(grep restored log)"
right "the job is still at step 30"
