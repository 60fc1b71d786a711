#!/bin/bash
# `kedge run` cannot reach the agents, and the store takes no writes, so the leader's lease stands still. The ranks go on saving.
# Wrong: after a minute, `kedge run` takes the cluster for dead, and kills the job.
# Right (faults.md: saves go on while the store is down): it waits. With CONTROL=1 the store takes writes.
# Needs: nftables iproute2 util-linux gcc.
# Takes about 120 s.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts own-network local
build_rank
mkdir -p "$S"; mount --bind "$S" "$S" || no_setup "mount"
at_exit 'umount "$S"'
cluster up --nodes 3 --racks 3 --plain-store
KB=16 OPTIONAL=1 setpriv --regid 7001 --clear-groups "$K" run --dir "$T/k" --node-wait 1s -- "$T/rank" upto1000000 >log 2>&1 &
await grep 'saved step 3' log
nft 'add table ip t; add chain ip t out { type filter hook output priority 0; }; add rule ip t out meta skgid 7001 drop' || no_setup "nft"
control || await mount -o remount,bind,ro "$S"
saves() { grep -c 'saved step' log; }
has_more() { (($(saves) > $1)); }
for ((end = SECONDS + 75; SECONDS < end;)); do
  within 60 has_more "$(saves)" || { grep -v ^rank log; wrong "the job saves no more, and $(pgrep -cf "^$T/rank") ranks are left"; }
  sleep 1
done
right "the job still saves"
