#!/bin/bash
# A job finishes, and its last checkpoint is durable. For the next 12 s, the store does not take the word of that.
# Wrong: `kedge run` exits with 0, and the store says for good that the job runs. An allocation that waits to take over would run it again.
# Right: once `kedge run` has exited with 0, the store says that the job finished. CONTROL=1 leaves the store well.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank
run -- ../rank 1 durable touchdurable awaitgo >log 2>&1 & job=$!
await test -e durable -a -e "$S/notice"
block() { rm -f "$S/notice" && mkdir -p "$S/notice/in-the-way"; }
control || await block
touch go
within 12 test ! -e /proc/$job
control || rm -r "$S/notice"
wait $job || no_setup "status $?: $(cat log)"
op status 2>&1 | tee status
grep -q 'the job finished' status || wrong "status 0, but the store does not know that the job has finished"
right "the store has the word"
