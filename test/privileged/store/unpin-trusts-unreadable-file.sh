#!/bin/bash
# A job keeps one checkpoint, of step 20, and a pin of step 10. After the job has ended, the file of step 20 gives EIO at every read, as when
# its storage target is lost. strace gives the error. With no agents, the operator unpins step 10.
# Wrong: the file that cannot be read counts as whole, so the files of step 10 are deleted, with status 0.
# Right (the changelog: "With no agents, an unpin never deletes the only whole checkpoint"): they stay.
# With CONTROL=1 the file of step 20 is empty instead.
. "$(dirname "$0")/../../lib/lib.sh" run
packages strace
build_rank
run --agent "--keep 1 --keep-durable 1" --clean -- ../rank p10 20 || no_setup "the run fails"
[ "$(steps durable)" = "10 20" ] || no_setup "the store has steps $(steps durable)"
file_of() { echo "$S/checkpoints/$(id_of "$1")"-*/*/*.bundle; }
older=$(file_of 10) newer=$(file_of 20) id=$(id_of 10)
if control; then truncate -s 0 "$newer"; else as=(strace -f -o "$T/trace" -P "$newer" -e 'trace=read,pread64' -e 'inject=read,pread64:error=EIO'); fi
op unpin "$id"; status=$?
control || echo "$(grep -c INJECTED "$T/trace") of the unpin's reads failed"
[ -e "$older" ] || wrong "status $status, and the only whole checkpoint is deleted; an export then says: $(op export out 2>&1 | tail -n 1)"
right "the files of step 10 stay, with status $status"
