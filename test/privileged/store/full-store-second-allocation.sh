#!/bin/bash
# Allocation A runs a job. The store's file system is full (other files fill it), so A goes on saving to its nodes, as promised.
# A second allocation, B, is started on the same store by mistake.
# Wrong: A cannot rewrite its lease, so B takes the store for free, claims it with the reserve, and ends A's run. B's restore gives the old durable step.
# Right (chains.md, "Taking a job over"): B's agents refuse to start, and A goes on saving.
# With CONTROL=1 the store is not full.
. "$(dirname "$0")/../../lib/lib.sh" agents
mkdir $T/fs; truncate -s 48M $T/img; mkfs.ext4 -q -m0 -b 4096 $T/img && mount -o loop $T/img $T/fs || no_setup "no loop device"
at_exit 'umount -l $T/fs'
S=$T/fs/store
for i in 0 1 2; do agent a$i r$i A --nodes 3; done; up 3
launch a "a0 a1" 1 durable sleep2 touch$T/ready await$T/full 2 3 touch$T/saved await$T/go 4; first=("${job[@]}")
within 120 test -e $T/ready || no_setup "no first checkpoint"
if [ -z "$CONTROL" ]; then # as a model's output does, it takes whatever room there is
    (for _ in $(seq 2400); do head -c 64M /dev/zero >>$T/fs/output; head -c 4k /dev/zero >>$T/fs/output; sleep 0.05; done) 2>/dev/null &
    sleep 2
fi
touch $T/full; within 120 test -e $T/saved || no_setup "no save while the store is full"
sleep 3
for i in 0 1 2; do agent b$i r$i B --nodes 3; done
refused() { local n; for n in b0 b1 b2; do kill -0 ${pid[$n]} 2>/dev/null && return 1; done; return 0; }
within 90 refused && grep -q 'in use' $T/b?.log && b=refused || b="did not refuse"
touch $T/go; job=("${first[@]}"); ended; rc=$?
grep '^rank 0' $T/a; grep -h 'joining epoch\|^kedge:' $T/a0.log $T/b0.log | cut -c1-220
echo "the second allocation $b, and the first one's next checkpoint was $([ $rc = 0 ] && echo saved || echo not saved)"
[ "$b" = refused ] && [ $rc = 0 ] || exit 1
