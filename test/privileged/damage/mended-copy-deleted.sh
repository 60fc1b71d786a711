#!/bin/bash
# `kedge verify` mends a damaged copy on a node, and says so. The power is cut within the next few seconds, and all nodes come back.
# The old file's deletion was not synced, so the node finds both files. It keeps whichever name sorts last, deletes the other, and counts
# what it kept as good. Half of the time that is the damaged one. The loss of the other rack then loses a saved checkpoint.
# Right (promises 1 and 11): the checkpoint is restored. CONTROL=1 lets the disk settle before the power cut. Needs root, for loop mounts.
# Takes about 50 s.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts local
export KEDGE_SOCKET=$T/none.sock KEDGE_SNAPSHOT=copy
at_exit 'umount -l "$T/k/node1"'
build state.c state
node() { local verb=$1; shift; "$K" local "$verb" --dir "$T/k" "$@"; }
up() { node up --nodes 2 --racks 2 --store-rate 200kB/s >/dev/null || no_setup; }
job() { KEDGE_RUN=r$SRANDOM KEDGE_RANK=0 KEDGE_SIZE=1 timeout 110 "$K" local exec --dir "$T/k" -- ./state noise 32 "$@"; }
unmount() { for _ in $(seq 1200); do umount k/node1 2>/dev/null && return; sleep 0.1; done; no_setup; }
for try in $(seq 9); do
  rm -rf k img; mkdir -p k/node1; truncate -s 600M img; mkfs.ext4 -q -m0 -J size=8 img && mount -o loop,noinit_itable img k/node1 && rmdir k/node1/lost+found || no_setup
  up; job r1 saved110 | grep -q 'saved110: rc 0' || no_setup "step 1 was not saved"
  bad=$(ls k/node1/*/bundles/*.bundle)
  printf 'rot' | dd of="$bad" bs=1 seek=20000000 conv=notrunc,fsync status=none
  node exec -- "$K" verify > verify.log 2>&1; grep -qi mended verify.log || { cat verify.log; no_setup "verify did not mend the copy"; }
  [ -n "$CONTROL" ] && { sleep 0.5; sync -f k/node1; }
  node freeze all >/dev/null # the power cut: EXT4_IOC_SHUTDOWN, with no flush of the journal
  python3 -c 'import fcntl, os, struct; fcntl.ioctl(os.open("k/node1", os.O_RDONLY), 0x8004587D, struct.pack("I", 2))' || no_setup
  node kill all >/dev/null; node down >/dev/null; unmount; mount -o loop,noinit_itable img k/node1 || no_setup
  files=$(ls k/node1/*/bundles/*.bundle | wc -l)
  up; sleep 2; kept=mended; [ -e "$bad" ] && kept=damaged
  node down >/dev/null; rm -rf k/node0; up # rack 0 is lost
  result=$(job); echo "try $try: node1 came back with $files file(s), and kept the $kept one; $result"
  node down >/dev/null; unmount
  [[ $result = *'rc 0 step 1'* && $result != *WRONG* ]] || wrong "a saved checkpoint is lost, after node1 kept the $kept file and deleted the other: $result"
  ((SECONDS > 130)) && break
done
echo "RIGHT: the checkpoint was restored in each of $try tries"
