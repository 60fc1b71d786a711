#!/bin/bash
# A checkpoint is called saved, and durable, before the protected output that it marks has reached the disk: the library syncs
# the output in a detached thread that nothing waits for. If the writer's node dies in that time (here its file system, which
# writes 10 MB/s, loses power), the output is shorter than its mark. Steps are gone from it, and EVERY restore fails with
# KEDGE_EMISMATCH until someone steps in. The program did all that the manual asks: it flushed before each checkpoint.
# Right (promises 1 and 2; docs/reference/outputs.md): the job resumes from step 2 with all 41 MiB. CONTROL=1 has the program fsync.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts local
G=/sys/fs/cgroup/blkio/$(basename "$T"); dev=
at_exit 'umount "$T/out"; [ -n "$dev" ] && losetup -d "$dev"; rmdir "$G"'
truncate -s 200M disk && mkfs.ext4 -q disk && dev=$(losetup -f --show disk) && mkdir out && mount "$dev" out || exit 2
mkdir "$G" && echo "$(lsblk -dno MAJ:MIN "$dev" | xargs) 10000000" >"$G/blkio.throttle.write_bps_device" || exit 2
cluster up --nodes 2 --racks 2
run() { timeout -s KILL 110 "$K" local exec --dir "$T/k" -- /usr/bin/python3 "$HERE/output-power-cut.py" "$@" >log 2>&1; }
sync=; [ "$CONTROL" = 1 ] && sync=sync
(echo $BASHPID >"$G/cgroup.procs" && run save "$T/out/traj.bin" $sync)
grep -q 'step 2 is durable' log || { cat log; exit 2; }
umount out && mount "$dev" out && stat out/traj.bin >/dev/null || exit 2
run load "$T/out/traj.bin"
grep -q "step 2 with $((41 << 20)) bytes" log && { echo "RIGHT: $(tail -1 log)"; exit 0; }
echo "WRONG: step 2 was durable, but $(tail -1 log | sed "s|$T/||" | cut -c1-170)"; exit 1
