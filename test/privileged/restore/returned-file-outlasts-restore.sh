#!/bin/bash
# A file of the newest durable checkpoint is away for a while, and the job fails. The file is put back, and the job is started again.
# The store needs 16 s for that file, and --restore-wait is 3 s. A node's 40 GB at under 0.45 GB/s is the same to the default of 30 s, three times over.
# Wrong: each restore says that the checkpoint "is lost", while the leader is still reading the file, and `kedge run` gives up with 70. With --fall-back it goes back past it.
# Right (recovery.md: "If the file comes back, a restore or `kedge verify` finds the checkpoint again"; promise 4): the job resumes from it.
# With CONTROL=1 --restore-wait is longer than the read.
# Takes about 30 s.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts slowfs
slow_store 0 10
need run
build_rank job/rank
export KB=160000
run_flags+=(--ranks 1 --agent "--restore-wait $(control && echo 60s || echo 3s)")
touch ../fast
run -- ./rank 1 2 >log 2>&1 || no_setup "$(cat log)"
rm -rf "$T/disk"
file=$(find "$S/checkpoints/$(id_of 2)"-* -name '*.bundle')
mv "$file" "$S/../away"
run -- ./rank >log 2>&1 && no_setup "$(cat log)"
mv "$S/../away" "$file"
rm ../fast
run -- ./rank >log 2>&1; code=$?
cat log; op list
grep -q 'restored step 2' log && right "the restore has found the checkpoint"
wrong "the store has all of step 2, and the status is $code: $(grep '^rank 0' log | tail -n 1)"
