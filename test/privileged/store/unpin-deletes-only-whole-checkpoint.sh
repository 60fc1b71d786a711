#!/bin/bash
# A job keeps one checkpoint, of step 20, and a pin of step 10. After the job has ended, a fault of the file system cuts the file of step 20 short.
# With no agents, the operator unpins step 10, which is to go at once "unless it is among the newest".
# Wrong: its files are deleted, with status 0. It was the job's only whole checkpoint.
# Right (promise 8): a lost checkpoint does not count, so the files of step 10 stay, as they do under `kedge keep 1 --yes`.
# With CONTROL=1 the file of step 20 is missing instead.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank
run --agent "--keep 1 --keep-durable 1" --clean -- ../rank p10 20 || no_setup "the run fails"
[ "$(steps durable)" = "10 20" ] || no_setup "the store has steps $(steps durable)"
file_of() { echo "$S/checkpoints/$(id_of "$1")"-*/*/*.bundle; }
older=$(file_of 10)
if control; then rm "$(file_of 20)"; else truncate -s 0 "$(file_of 20)"; fi
op unpin "$(id_of 10)"; status=$?
[ -e "$older" ] || wrong "status $status, and the only whole checkpoint is deleted; an export then says: $(op export out 2>&1 | tail -n 1)"
right "the files of step 10 stay, with status $status"
