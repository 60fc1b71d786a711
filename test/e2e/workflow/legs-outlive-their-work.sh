#!/bin/bash
# Two legs finish. The job then goes back to step 5, once with KEDGE_REPLACE, and once by a reset after which its log is rebuilt.
# Wrong: leg 2 still counts as finished, so leg 3 runs from step 5, with its own input, and exits with 0.
# Right: leg 3 is refused. With CONTROL=1 the job goes back by a reset alone.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank job/rank
skipped=()
replaced() { KEDGE_REPLACE=$(id_of 20) run -- ./rank 5; }
reset() { op reset --yes && run -- ./rank 5; }
recovered() { reset && rm -r "$S/log" && op recover; }
for way in $(if control; then echo reset; else echo replaced recovered; fi); do
  S=$T/$way; new_store; run_flags=(--store "$S" --agent "--dir $T/disk")
  { run --leg 1 -- ./rank 10 && run --leg 2 -- ./rank 20 && $way; } >log 2>&1 || no_setup "$(cat log)"
  run --leg 3 -- ./rank 30 >log 2>&1
  [ $? = 2 ] || skipped+=("$way: $(grep -h 'restored\|finished' log)")
done
((${#skipped[@]} == 0)) || wrong "leg 3 was run: ${skipped[*]}"
right "leg 3 waits for the work of the earlier legs"
