#!/bin/bash
# A spin-up has finished a leg at step 100. A branch counts its legs anew, and sets its step counter back with KEDGE_REPLACE.
# Its leg 1 saves its last checkpoint, step 10, and the script then fails. The tool tries the leg again, and the model has nothing left to do.
# Wrong: every retry gives 70, "saved by a run that was no try of this leg", which is false.
# Right (workflow.md, "or has replaced that work with KEDGE_REPLACE"), as in 0.7.0: the retry finishes the leg. With CONTROL=1 the spin-up has no legs.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank job/rank
run --ranks 1 $(control || echo --leg 1) -- ./rank 100 >log 2>&1 || no_setup "$(cat log)"
op archive "$T/branch" && id=$(id_of 100) || no_setup "no branch"
run_flags=(--store "$T/branch" --agent "--dir $T/branch.disk" --ranks 1 --max-failures 1 --leg 1)
KEDGE_REPLACE=$id run -- sh -ec 'mkdir once; ./rank 5 10; false' >log 2>&1
[ $? = 70 ] && grep -q 'step 10) is durable' log || no_setup "$(cat log)"
run -- ./rank >log 2>&1 || run -- ./rank >log 2>&1 || wrong "each retry gives $?: $(tail -n 1 log | cut -d' ' -f4-)"
right "the retry has finished the leg"
