#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# Two racks. In the second, one node has a read-only disk and memory for two copies. The other's disk is full of durable checkpoints.
# Wrong: a call with KEDGE_REQUIRED waits for room that the leader never makes.
# Right (promises 0 and 7): copies of what the store has are given up, and the job goes on saving.
# With CONTROL=1 the second rack has only the full node. Needs root, for a mount namespace.
[ -n "${INSIDE:-}" ] || { unshare --mount true || exit 2; INSIDE=1 exec unshare --mount bash "$0"; }
# shellcheck source-path=SCRIPTDIR source=../core/lib.sh disable=SC1091
. "$(dirname "$0")/../core/lib.sh"
mkdir "$d/sick"; mount --bind "$d/sick" "$d/sick" || nope "mount"
trap 'end_all; umount "$d/sick"; finish' EXIT
flags=(--keep 6)
agent n0 r0 A "${flags[@]}"; agent n1 r1 A "${flags[@]}" --disk 2400KiB
if [ -z "$CONTROL" ]; then agent sick r1 A "${flags[@]}" --memory 1200KiB; up 3; else up 2; fi
within 10 mount -o remount,bind,ro "$d/sick" || nope "remount"
WAIT=20 launch out n0 10 durable 20 durable 30 durable 40 durable 50 durable 60 durable 70
ended; cat "$d/out"
said out "durable step 10" || nope "the run"
said out "saved step 70" || exit 1
