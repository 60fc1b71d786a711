#!/bin/bash
# shellcheck disable=SC2154 # lib.sh sets variables
# One of two nodes has 1 GiB, and a rank with 100 MiB. Its disk hangs for 10 s during a save, and the store is slow.
# Wrong: the checkpoint was sent through the store meanwhile, and waits for that, though both disks now have it.
# Right (promise 1): it is saved soon after the disk is back. Needs cgroup v1 and a loop device.
# CONTROL=1: the disk does not hang.
[ -n "$INSIDE" ] || { unshare --mount true || exit 2; INSIDE=1 exec unshare --mount bash "$0"; }
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"; . "$here/confined.sh"
export KB=$((100 << 10)); limit 1G; disk n0
agent n0 r0 A --drain-rate 100KB/s; confine "${pid[n0]}"; agent n1 r1 A --drain-rate 100KB/s; up 2
launch job n0 1 "await$d/go" 2
within 60 said job "saved step 1" || nope "the first save: $(cat "$d/job")"
[ -n "$CONTROL" ] || fsfreeze -f "$d/n0" || nope "the disk cannot be frozen"
touch "$d/go"; sleep 10; fsfreeze -u "$d/n0"
within 30 said job "saved step 2" && exit 0
op status; echo "30 s after the disk came back, step 2 is not saved"
exit 1
