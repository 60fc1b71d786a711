#!/bin/bash
# One of two nodes has 1 GiB, and a rank with 100 MiB. Its disk hangs for 10 s during a save, and the store is slow.
# Wrong: the checkpoint was sent through the store meanwhile, and waits for that, though both disks now have it.
# Right (promise 1): it is saved soon after the disk is back. Needs cgroup v1 and a loop device.
# CONTROL=1: the disk does not hang.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts confined
export KB=$((100 << 10)); limit 1G; disk n0
agent n0 r0 A --drain-rate 100KB/s; confine "${pid[n0]}"; agent n1 r1 A --drain-rate 100KB/s; up 2
launch job n0 1 "await$T/go" 2
within 120 said job "saved step 1" || no_setup "the first save: $(cat "$T/job")"
[ -n "$CONTROL" ] || fsfreeze -f "$T/n0" || no_setup "the disk cannot be frozen"
touch "$T/go"; sleep 10; fsfreeze -u "$T/n0"
within 30 said job "saved step 2" && exit 0
op status; wrong "30 s after the disk came back, step 2 is not saved"
