#!/bin/sh
# node.sh DIR INDEX: runs in new network, mount and host name namespaces, and
# makes them a machine with its own address, disk and processes.
set -eu
dir=$1 name=n$2
hostname "$name"
ip link add eth0 type veth peer name "$name" netns 1
nsenter --target 1 --net ip link set "$name" master switch up
ip address add "10.9.0.$(($2 + 10))/24" dev eth0
ip link set eth0 up
ip link set lo up
mkdir "$dir/disk-$name"
mount --bind "$dir/disk-$name" "$dir/local"
mount -t tmpfs shm /dev/shm
# The shell stays as the first process, to reap what Slurm leaves behind.
# shellcheck disable=SC2016 # the inner shell expands it
exec unshare --pid --fork --kill-child --mount-proc sh -ec 'sh "$1/munge.sh" "$2"; slurmd -D -N "$0" & wait' "$name" "$(dirname "$0")" "$dir"
