#!/bin/bash
# OLD is release 0.7. It runs leg 1, rolls back within it, finishes it, and crashes at the end of leg 2. It archives that job, and a branch that has not run.
# Right: today's release finishes leg 2, adds to both archives, keeps the abandoned step passed over, and refuses a copy of the store.
# With CONTROL=1 today's release does it all.
. "$(dirname "$0")/../../lib/lib.sh" run
control || { rm -r "$S"; K=$OLD/bin/kedge; new_store; }
P=${K%/bin/kedge} build_rank job/rank
{ run -- ./rank p5 p7 && op archive --kept archive && op rollback --step 5 && run --leg 1 -- ./rank p10; } >log 2>&1 || no_setup "$(cat log)"
run --leg 2 --max-failures 1 -- sh -c 'mkdir once && ./rank p20; false' >log 2>&1
op archive --kept archive && op archive branch && "$K" archive --store branch --kept branch-archive || no_setup "$(cat log)"

K=$P/bin/kedge
build_rank job/rank
cp -a "$S" copy
! "$K" archive --store copy --kept archive || wrong "a copy passes for the store"
run --leg 2 -- ./rank >log 2>&1 && run --leg 3 -- ./rank p30 >log 2>&1 || wrong "$(cat log)"
op archive --kept archive && [ "$(S=archive steps durable)" = "5 7 10 20 30" ] && "$K" verify --store archive || wrong "the archive is not added to"
! "$K" archive --store archive --step 7 abandoned || wrong "the archive gives step 7"
rm -r "$S" "$T/disk"
"$K" archive --store archive "$S" && run --leg 4 -- ./rank 40 >log 2>&1 && grep -q 'restored step 30' log || wrong "leg 4 does not follow: $(cat log)"
run_flags=(--store branch --agent "--dir $T/branch.disk")
run -- ./rank p25 >log 2>&1 && "$K" archive --store branch --kept branch-archive || wrong "the branch's archive is refused: $(cat log)"
right "the archives and the legs go on"
