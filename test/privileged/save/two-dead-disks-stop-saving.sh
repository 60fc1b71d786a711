#!/bin/bash
# Nodes a1 and a2 are in one rack and b1 in another, with default settings. The disks of a1 and b1 die for good. a2's disk and the store are well.
# Wrong: every later checkpoint is skipped with "no disk can take the copy of node a1". A copy that is not lent goes to a neighbor
# only after it is saved, and never to the store.
# Right (promise 1, and "A node's disk hangs, fails": "the synced copy is made elsewhere. If it has nobody to hand them to, it may save
# only as often as that disk or the store takes a checkpoint"): the job saves on, through a2 or the store.
# With CONTROL=1 only a1's disk dies. Needs root, for ext4 images in a mount namespace of its own.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
export TRY=20; sick=(a1 b1); [ -z "$CONTROL" ] || sick=(a1)
at_exit 'for n in "${sick[@]}"; do umount "$T/$n"; done'
for n in "${sick[@]}"; do
    { mkdir "$T/$n" && truncate -s 50M "$T/$n.image" && mkfs.ext4 -q "$T/$n.image" && mount -o loop "$T/$n.image" "$T/$n"; } || no_setup "no ext4 image"
done
for n in a1 a2 b1; do agent "$n" "${n:0:1}" A --nodes 3; done; up 3
later=(); for i in $(seq 10 19); do later+=("t$i" sleep1); done
launch out "a1 a2 b1" 1 2 durable "touch$T/well" "await$T/go" "${later[@]}"
within 120 test -e "$T/well" || no_setup "the start: $(cat "$T/out")"
for n in "${sick[@]}"; do
    python3 -c 'import fcntl, os, struct, sys; fcntl.ioctl(os.open(sys.argv[1], os.O_RDONLY), 0x8004587D, struct.pack("I", 2))' "$T/$n" || no_setup "the shutdown"
done
touch "$T/go"
over() { said out "saved step 1[0-9]" || said out "missed t19"; }
within 240 over
said out "saved step 1[0-9]" && right "saving goes on"
op status; wrong "all 10 later checkpoints were skipped"
