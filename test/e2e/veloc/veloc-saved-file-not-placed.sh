#!/bin/bash
# A VeloC program routes its files, and crashes while it computes after its last checkpoint, which is durable. Kedge moves a copy to its original path only
# in the program's next VeloC call, and the restart from that version does not make up for it. The relaunch ends with VELOC_Finalize(1) and status 0,
# and the original paths and `persistent` still have the version before. With a new file name for each version, a crash during the copy leaves a gap for good.
# Right: the files of version 3 are at their paths. With CONTROL=1 the program calls VELOC_Checkpoint_wait before it crashes.
. "$(dirname "$0")/../../lib/lib.sh" local
build veloc-saved-file-not-placed.c
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
waits=(); control && waits=(waits)
cluster up --nodes 2 --racks 2
timeout -k 5 100 "$K" run --dir "$T/k" -- mpirun -n 2 ./model "${waits[@]}" >log 2>&1 </dev/null & job=$!
is_durable() { "$K" list --store "$T/k/store" | grep -E '^[0-9]+ +3 +state +durable'; }
await test -e computing
await is_durable
touch saved
wait $job || no_setup "$(cat log)"
grep -E '^(kedge|started)' log; ls . persistent
grep -q '^started at step 3' log || no_setup "the job did not restart from version 3"
[ "$(cat state.0 state.1 | xargs)" = "3 3" ] && right "the last version is at its paths"
wrong "the job finished with version 3, and its files hold $(cat state.0 state.1 | xargs)"
