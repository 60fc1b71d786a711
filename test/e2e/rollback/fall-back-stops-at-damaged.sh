#!/bin/bash
# The store has steps 100, 200 and 300. The model crashes on step 300, and a purge takes a file of step 200. It runs with --fall-back 2.
# Wrong: the job gives up with 70, though step 100 is whole and it may go back twice.
# Right (`kedge run --help`: "go back one checkpoint and try again, up to this many times"): it resumes from step 100.
# With CONTROL=1 step 200 is whole, and the model crashes on that too.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank job/rank
run_flags+=(--ranks 1 --agent '--keep-durable 3')
run -- ./rank 100 durable 200 durable 300 durable >log 2>&1 || no_setup "$(cat log)"
rm -rf "$T/disk"
# The file goes just before the crash, so that the leader's patrol does not miss it first.
purged=$(find "$S/checkpoints/$(id_of 200)"-* -name '*.bundle' | head -n 1)
! control || purged=none
run --max-failures 1 --fall-back 2 -- bash -c 'said=$(./rank); echo "$said"; rm -f "$0"; [[ $said = *"step 100"* ]]' "$purged" >log 2>&1
code=$?; cat log
grep -q 'restored step 100' log && right "the job resumed from step 100"
wrong "status $code: $(tail -n 1 log)"
