#!/bin/bash
# Four nodes in two racks have the memory that memory.md asks for (1.25 times the state and a little), and a slow store.
# One node's disk hangs. That node can put its copies nowhere, so every checkpoint of the job is skipped until a whole drain has ended.
# Right (faults.md: "another node makes the synced copy, so saving goes on"): checkpoints are still saved. The other node of its rack
# has a sound disk. Needs a loop device.
# CONTROL=1: the disk does not hang.
# Takes about 70 s.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts local
export KEDGE_SOCKET=$T/own.sock
build_rank; export KB=2048 NOWAIT=1 OPTIONAL=1; export KEDGE_SNAPSHOT=copy
first_at_exit 'fsfreeze -u "$T/k/node1"'; at_exit 'umount -l "$T/k/node1"'
mkdir -p k/node1; truncate -s 1500M img; mkfs.ext4 -q -m0 img; mount -o loop img k/node1 && rmdir k/node1/lost+found || no_setup "no loop device"
cluster up --nodes 4 --racks 2 --plain-store --memory 72MiB -- --drain-rate 1MB/s
KB=32768 GO_ON=1 "$K" run --dir "$T/k" --ranks 4 -- ./rank $(for s in $(seq 60); do echo $s sleep2; done) >log 2>&1 & own+=($!)
saved() { on kedge status | sed -n 's/^Saved .*(step \([0-9]*\)).*/\1/p'; }
within 120 eval '(( $(saved) + 0 >= 3 ))' 2>/dev/null || no_setup "$(tail -1 log)"
[ -n "$CONTROL" ] || fsfreeze -f k/node1 || no_setup "cannot freeze"
sleep 20; before=$(saved); sleep 45; after=$(saved); on kedge status | cut -c1-250
((after > before + 3)) && right "saving went on, from step $before to $after"
wrong "in 45 s of calls every 2 s, the newest saved step went from $before to $after; $(on kedge status | grep ^Skips | xargs | cut -c1-150)"
