#!/bin/bash
# A stateless node's root is an overlay. Its upper layer is ext4 on a device in memory, and is out of view, as after an initramfs has switched root.
# Wrong: the agents take their --dir for a disk, and a checkpoint that was reported saved is gone after a power cut.
# Right (promise 1): the agent refuses, or the checkpoint survives.
# With CONTROL=1 the upper layer stays in view.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
power_off() { umount -l "$T/root"; umount -l "$T/layer"; umount -l "$T/ram"; } 2>/dev/null
at_exit power_off
boot() {
  mkdir -p ram layer image root
  mount -t tmpfs -o size=300m ram ram && truncate -s 256M ram/img && mkfs.ext4 -q ram/img && mount -o loop ram/img layer && mkdir layer/{up,work} &&
    mount -t overlay none -o "lowerdir=$T/image,upperdir=$T/layer/up,workdir=$T/layer/work" root || no_setup "no overlay"
  control || umount -l layer ram
  rm -f n?.log
  for n in 0 1; do agent n$n r$n "$1" --nodes 2 --dir "$T/root/n$n" --restore-wait 3s --drain-rate 1KB/s; done
  await grep -qs 'agent started\|^kedge: ' n0.log
}
boot A
! grep '^kedge: ' n0.log || right "the agent refuses"
up 2
TRY=20 play first "n0 n1" r10
said first "saved step 10" || right "nothing is reported saved"
stop n0 n1; power_off; boot B; up 2
play second "n0 n1"
[ "$(restored second)" = 10 ] || wrong "memory was taken for a disk; after a power cut the saved checkpoint gives: $(grep -m1 '^rank 0' second)"
right "the checkpoint outlived the power cut"
