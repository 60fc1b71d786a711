#!/bin/bash
# A program holds a POSIX lock on its output, in a sandbox that forbids both close_range and unshare. strace plays that sandbox.
# Wrong: the first checkpoint call releases the lock, with no word. Right: it is still held. CONTROL=1 forbids only close_range.
# Needs: strace
. "$(dirname "$0")/../../lib/lib.sh" agents
build appender.c appender; mkdir out
agent n0 r0 a --dir "$T/disk0" --memory 256MiB; await are_up 1
calls=close_range; control || calls+=,unshare
LOCK=1 as_rank 0 1 one strace -f -o /dev/null -e trace=$calls -e inject=$calls:error=EPERM ./appender 1 | tee said
grep -q 'held at the start' said && grep -q 'step 1 is durable' said || no_setup "the run"
grep -q 'held after' said || wrong "the checkpoint has released the program's lock"
right "the lock is still held"
