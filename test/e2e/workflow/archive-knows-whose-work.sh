#!/bin/bash
# Stores are made from archives that were taken in the course of a leg, and the tool asks for that leg again. Its model computes nothing.
# Wrong: it finishes with the work of a run that had no --leg, or in its middle since it has ended in the first store, or it cannot finish at its own last step.
# Right (workflow.md): only that last one finishes. With CONTROL=1 only that one is tried.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank job/rank
use() { S=$T/$1; run_flags=(--store "$S" --agent "--dir $S.disk" --ranks 1 --max-failures 1); }
# branch NAME STEP
branch() { op archive --step "$2" "$T/$1" >log 2>&1 && use "$1" || no_setup "$(cat log)"; }
use store
! run --leg 1 -- sh -c 'mkdir once && ./rank p5 p10; false' >log 2>&1 || no_setup "$(cat log)"
branch end 10
run --leg 1 -- ./rank >log 2>&1 || wrong "the leg's own last step does not count: $(tail -n 1 log)"
control && right "the leg has finished"
use store
run --leg 1 -- ./rank >log 2>&1 || no_setup "$(cat log)"
branch middle 5
! run --leg 1 -- true >log 2>&1 || wrong "no model has run: $(tail -n 1 log)"
use store
! run --leg 2 -- sh -ec './rank 13; false' >log 2>&1 && run -- ./rank 25 >log 2>&1 || no_setup "$(cat log)"
branch past 25
! run --leg 2 -- ./rank >log 2>&1 || wrong "a plain run's work counts: $(tail -n 1 log)"
right "each store knows whose work it has"
