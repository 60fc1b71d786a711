#!/bin/bash
# A job on one machine, whose saves therefore go through the store, has --stop-wait 3s and --node-wait 5s. Its store is full,
# so its model waits for its first save. The user stops it with SIGTERM.
# Wrong: `kedge run` logs "stopping", and then waits without end.
# Right: it ends the job after --stop-wait, and exits. With CONTROL=1 the model does not wait in a call of Kedge's.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts
build_rank
mkdir small; truncate -s 48M image; mkfs.ext4 -q -m 0 image && mount -o loop image small || no_setup "no small file system"
at_exit 'umount -l "$T/small"'
S=$T/small/store; new_store
words=saved
control && words=awaitnever
KB=65536 WAIT=-1 KEDGE_SOCKET=$T/own.sock "$K" run --store "$S" --agent "--dir $T/disk" --stop-wait 3s --node-wait 5s -- ./rank c1 touchcalled $words >log 2>&1 & job=$!
await test -e called
await holds status "j.get('store_error')"
kill -TERM $job
within 80 eval '! kill -0 $job 2>/dev/null'; ended=$?
cut -c1-300 log
[ $ended = 0 ] || wrong "80 s after the signal, the job still runs"
wait $job
right "status $?"
