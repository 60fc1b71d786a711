#!/bin/sh
# machine.sh STORE_BYTES_A_SECOND: makes what all nodes share, in the rig's directory and in the trial's own namespaces.
set -eu
mkdir nodes disks local memory store

# The disks send no flushes, or every node's sync would wait for all the others on the one real disk. Kedge would refuse tmpfs.
mkfs.ext4 -q -m 0 -O ^has_journal -E nodiscard,lazy_itable_init disks.image 64G >/dev/null
mount -o loop,nobarrier,noinit_itable disks.image disks
mount -t tmpfs tmpfs nodes
mkdir nodes/store
bin/store nodes/store store "$1" nodes/store-bytes

touch nodes/hosts
mount --bind nodes/hosts /etc/hosts

# This namespace routes between the nodes. What is sent to one that has no link vanishes, with no word to the sender.
echo 1 >/proc/sys/net/ipv4/ip_forward
ip -batch - <<END
link set lo up
address add 10.0.0.1/32 dev lo
route add blackhole 10.0.0.0/8
END
