#!/bin/bash
# A job is resumed on one machine. Its bucket answers ten reads of its log with 503 SlowDown, which takes under a second, and is well again.
# Wrong: `kedge run` exits with 8 before it has launched anything. A longer outage would be waited out.
# Right: it waits for the store, and runs the job.
# CONTROL=1: no request is refused.
. "$(dirname "$0")/../../lib/lib.sh"
need ruled
build_rank; export KEDGE_SOCKET=$T/sock
run() { timeout 100 "$K" run --store "$S" --agent "--dir $T/disk" -- ./rank "$1" >log 2>&1; }
run 1 || no_setup "$(cat log)"
control || rules 'refuse 10 ^GET .*/log/0'
run 2; status=$?
[[ $status == 0 || $status == 75 ]] || wrong "status $status: $(cat log)"
right "status $status"
