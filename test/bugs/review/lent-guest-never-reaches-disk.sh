#!/bin/bash
# shellcheck disable=SC2154 # lib.sh sets variables
# As core/stranded-save-waits-for-store, but both nodes have a rank, with 48 MiB. One node has 1 GiB, and its disk hangs for 10 s during a save. The store is slow.
# Wrong: the partner's copy was taken into memory meanwhile, where it is lent, and nothing ever writes it to the disk. So the save waits for the store, though both disks are sound.
# Right (promise 1, and "The store is down"): it is saved soon after the disk is back. Needs cgroup v1 and a loop device.
# CONTROL=1: the disk does not hang.
[ -n "$INSIDE" ] || { unshare --mount true || exit 2; INSIDE=1 exec unshare --mount bash "$0"; }
# shellcheck source-path=SCRIPTDIR source=../core/lib.sh disable=SC1091
. "$(dirname "$0")/../core/lib.sh"; . "$here/confined.sh"
export KB=$((48 << 10)); limit 1G; disk n0
agent n0 r0 A --drain-rate 100KB/s; confine "${pid[n0]}"; agent n1 r1 A --drain-rate 100KB/s; up 2
launch job "n0 n1" 1 "await$d/go" 2
within 60 said job "saved step 1" || nope "the first save: $(cat "$d/job")"
[ -n "$CONTROL" ] || fsfreeze -f "$d/n0" || nope "the disk cannot be frozen"
touch "$d/go"; sleep 10; fsfreeze -u "$d/n0"
within 30 said job "saved step 2" && exit 0
op status; echo "30 s after the disk came back, step 2 is not saved"
exit 1
