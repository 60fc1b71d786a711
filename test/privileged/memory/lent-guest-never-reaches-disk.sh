#!/bin/bash
# As stranded-save-waits-for-store, but both nodes have a rank, with 48 MiB. One node has 1 GiB, and its disk hangs for 10 s during a save. The store is slow.
# Wrong: the partner's copy was taken into memory meanwhile, where it is lent, and nothing ever writes it to the disk. So the save waits for the store, though both disks are sound.
# Right (promise 1, and "The store is down"): it is saved soon after the disk is back. Needs cgroup v1 and a loop device.
# CONTROL=1: the disk does not hang.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts confined
export KB=$((48 << 10)); limit 1G; disk n0
agent n0 r0 A --drain-rate 100KB/s; confine "${pid[n0]}"; agent n1 r1 A --drain-rate 100KB/s; up 2
launch job "n0 n1" 1 "await$T/go" 2
within 120 said job "saved step 1" || no_setup "the first save: $(cat "$T/job")"
[ -n "$CONTROL" ] || fsfreeze -f "$T/n0" || no_setup "the disk cannot be frozen"
touch "$T/go"; sleep 10; fsfreeze -u "$T/n0"
within 30 said job "saved step 2" && exit 0
op status; wrong "30 s after the disk came back, step 2 is not saved"
