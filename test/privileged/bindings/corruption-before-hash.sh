#!/bin/bash
# After its checkpoint call has returned, and while its agent is paused for a moment, a rank makes one stray write. That lands in the snapshot's
# buffer, which stays writable in the rank.
# Wrong: the agent hashes the damaged snapshot, and calls it saved. The restore succeeds, with bytes that the rank never had at the call.
# Right (promise 3): the exact bytes, or an error. A buffer that the rank cannot write after the call will do too.
# CONTROL=1 leaves the stray write out.
. "$(dirname "$0")/../../lib/lib.sh" agents
build stray.c
agent n0 r0 A; agent n1 r1 A; up 2
as_rank 0 1 first ./model $(control || echo "${pid[n0]}") >first; cat first
grep -q "^saved" first || { grep -q astray first && right "the damage was noticed"; no_setup "$(cat first)"; }
as_rank 0 1 second ./model >second
! grep -q "WRONG BYTES" second || wrong "the restore succeeded, with wrong bytes in $(grep -o 'cell.*' second)"
right "the bytes are exact, or the restore fails"
