#!/bin/bash
# A job with `--keep 5` has finished, and its nodes have its last five checkpoints. The operator gives `kedge verify` under `kedge run`, without that flag.
# Wrong: those agents keep only the default number, so the command deletes checkpoints.
# Right (promise 8): all five stay. With CONTROL=1 the command has the flag.
. "$(dirname "$0")/../../lib/lib.sh" members
imitate_hosts
build_rank; new_store
run() { timeout -k 10 110 kedge run --store "$S" --hosts a1,b1 --shell ssh --agent "--topology $T/racks.txt $1" -- "${@:2}"; }
run "--keep 5 --drain-rate 300KB/s" ./rank 1 2 3 4 5 >log 2>&1 || no_setup "$(cat log)"
run "${CONTROL:+--keep 5}" kedge verify || no_setup "the command fails"
run "--keep 5" kedge pin "$(sed -n 's/^rank 0 saved step 3 id //p' log | tail -n 1)" || wrong "step 3 is gone"
right "step 3 is still there"
