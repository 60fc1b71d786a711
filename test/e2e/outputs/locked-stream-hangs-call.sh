#!/bin/bash
# A thread holds the lock of an output's stream while it opens another file, and the main thread checkpoints.
# Wrong: each waits for the other's lock. Right: the job finishes.
. "$(dirname "$0")/../../lib/lib.sh" run
build stream-locker.c
run --ranks 1 --max-failures 1 -- ../model || wrong "status $?"
right "no call hung"
