#!/bin/bash
# Two racks. In the second, one node has a read-only disk and memory for two copies. The other's disk is full of durable checkpoints.
# Wrong: a call with KEDGE_REQUIRED waits for room that the leader never makes.
# Right (promises 0 and 7): copies of what the store has are given up, and the job goes on saving.
# With CONTROL=1 the second rack has only the full node. Needs root, for a mount namespace.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
mkdir "$T/sick"; mount --bind "$T/sick" "$T/sick" || no_setup "mount"
at_exit 'umount "$T/sick"'
flags=(--keep 6)
agent n0 r0 A "${flags[@]}"; agent n1 r1 A "${flags[@]}" --disk 2400KiB
if [ -z "$CONTROL" ]; then agent sick r1 A "${flags[@]}" --memory 1200KiB; up 3; else up 2; fi
within 120 mount -o remount,bind,ro "$T/sick" || no_setup "remount"
WAIT=20 launch out n0 10 durable 20 durable 30 durable 40 durable 50 durable 60 durable 70
ended; cat "$T/out"
said out "durable step 10" || no_setup "the run"
said out "saved step 70" || exit 1
