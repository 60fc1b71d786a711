#!/bin/bash
# A job has a durable checkpoint, and the nodes' disks hold copies of it. In the next allocation the store's file system is not
# mounted, so its mount point is an empty directory. The agents make a new store there, and the job starts from the beginning.
# Right (promise 4: "Once a job has saved, a restore never answers 'no checkpoint yet' until you run kedge reset"): a refusal, since
# each node's disk has copies from a store at this very path that was never cleaned. Once the store is mounted again, the job resumes.
# CONTROL=1: the file system is mounted.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts
export KEDGE_SOCKET=$T/own.sock
build_rank; export KB=2048 NOWAIT=1 OPTIONAL=1; mkdir -p shared store; at_exit 'umount -l "$T/store"'
run() { timeout -k 10 110 "$K" run --store "$T/store" --agent "--dir $T/disk" --max-failures 1 --node-wait 20s -- ./rank "$@"; }
mount --bind shared store && new_store && run 9000 durable || no_setup "the first allocation failed"
[ -n "$CONTROL" ] || umount store
run >log 2>&1; rc=$?; cat log
grep -q 'restored step 0 ' log && wrong "with step 9000 durable and on the node's disk, the restore answered 'no checkpoint yet', and kedge run exited with $rc"
[ $rc = 0 ] && grep -q 'restored step 9000' log && right "step 9000 was restored"
[ -z "$CONTROL" -a $rc != 0 -a $rc -lt 124 ] && ! grep -q '^panic' log && grep -qi store log || wrong "neither a restore nor a refusal that names the store; exit $rc: $(tail -1 log)"
mount --bind shared store && run | grep -q 'restored step 9000' || wrong "with the store mounted again, step 9000 is not restored"
right "refused with $rc: $(tail -1 log)"
