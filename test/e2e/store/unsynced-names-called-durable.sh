#!/bin/bash
# BeeGFS syncs no name: its metadata server's own file system commits them a little later. That server loses power just after
# a drain, and the newest names go. Here a name lasts once it is 3 s old, and the cut takes the younger ones of bundles.
# Wrong: the checkpoint was called durable, so the job gave its nodes up, and the next allocation cannot restore it.
# Right (promise 2): a checkpoint is durable only once its names have lasted, and files that an earlier cut took are written again.
# CONTROL=1 has no power cut.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank
export KEDGE_STORE_SETTLE=3s
power_cut() { control || find "$S/checkpoints" -name '*.bundle' -newerct '3 seconds ago' -print -delete; }
resumes() {
  rm -r "$T/disk"
  run --max-failures 1 --agent "--restore-wait 3s" -- ../rank >log 2>&1
  grep -q "restored step $1" log || wrong "step $1 was called durable, and is gone after a cut $2: $(cat log)"
}

run -- ../rank 1 >log 2>&1 || no_setup "$(cat log)"
power_cut; resumes 1 "at the job's end"

manifests() { [ "$(find "$S/checkpoints" -name 'manifest-*.copy' | wc -l)" = 2 ]; }
run -- ../rank 2 durable "touch$T/durable" "await$T/end" >log 2>&1 &
await manifests; power_cut
await test -e "$T/durable"
op verify --store-only || wrong "step 2 was called durable without the file that the cut took"
touch "$T/end"; wait $! || no_setup "$(cat log)"
resumes 2 "during its drain"
