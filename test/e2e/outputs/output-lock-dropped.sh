#!/bin/bash
# A program holds a POSIX lock (fcntl, lockf) on its output, to keep a second copy of itself from appending. Closing any
# descriptor of a file releases all of the process's locks on it, and each checkpoint call opens and closes every protected
# output inside the rank. So the lock is gone after the first checkpoint, with no word.
# Right (a checkpoint call changes nothing in the program): the lock is still held.
# Needs: gcc. CONTROL=1 does not protect the output.
. "$(dirname "$0")/../../lib/lib.sh" agents
build appender.c appender; mkdir out; agent n0 r0 a --dir $T/disk0 --memory 256MiB; within 120 are_up 1 || no_setup "no agent"
[ -z "$CONTROL" ] || export UNPROTECTED=1
LOCK=1 as_rank 0 1 one ./appender 1 >said; cat said
grep -q 'held at the start' said || no_setup "no lock"
echo "the program's $(grep 'after step' said)"
grep -q 'held after' said && grep -q 'step 1 is durable' said || exit 1
