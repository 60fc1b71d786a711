#!/bin/bash
# The leg 2..5 has got to step 35, and is archived there. The store is purged, and made again from the archive. The tool asks for 2..3, which ends at step 30.
# Wrong: the archive lacks the record of the leg that was under way, so 2..3 does nothing, and is recorded as finished at step 35, with status 0.
# Right (workflow.md, "What was saved by a leg with another end does not count"): status 70. With CONTROL=1 the store is not purged.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank job/rank
leg() { run --ranks 1 --max-failures 1 --leg "$@" >log 2>&1; }
leg 1 -- ./rank 10 && ! leg 2..5 -- sh -ec './rank 35; false' && op archive "$T/archive" || no_setup "$(cat log)"
control || { rm -r "$S" "$T/disk"; "$K" archive --store "$T/archive" "$S"; } || no_setup "no new store"
leg 2..3 -- ./rank && wrong "$(tail -n 1 log)"
right "$(tail -n 1 log)"
