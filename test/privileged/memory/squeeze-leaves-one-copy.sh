#!/bin/bash
# A node has 1 GiB and a sound but slow disk, of 25 MB/s. Its rank saves 350 MiB. The job then takes memory until 45 MiB are left,
# which harms nobody. Then the partner dies, and no other node does.
# Wrong: the node has given up its own copy for the memory, so the saved checkpoint is lost.
# Right (promise 1): it is restored. Needs cgroup v1 and a loop device.
# CONTROL=1: the job takes no more memory. NEIGHBOR=1: the node's rack has another node, and the memory must come back too.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
export KEDGE_SNAPSHOT=copy KB=$((350 << 10))
memory=/sys/fs/cgroup/memory/${T##*/}; blkio=/sys/fs/cgroup/blkio/${T##*/}
speed() { echo "$(mountpoint -d "$T/n0") $1" >"$blkio/blkio.throttle.write_bps_device"; }
first_at_exit 'speed 0'; at_exit 'umount -l "$T/n0"; within 10 rmdir "$memory"; within 10 rmdir "$blkio"'
{ mkdir "$memory" "$blkio" && echo 1G >"$memory/memory.limit_in_bytes"; } || no_setup "no cgroup v1"
{ mkdir "$T/n0" && truncate -s 4G "$T/image" && mkfs.ext4 -q "$T/image" && mount -o loop "$T/image" "$T/n0"; } || no_setup "no ext4 image"
rate=25000000; [ -z "$NEIGHBOR" ] || rate=4000000 # so that even a slow job grows before the disk has the copy
losetup --direct-io=on "$(findmnt -no SOURCE "$T/n0")" && speed $rate || no_setup "the disk cannot be slowed"
confine() { echo "$1" >"$memory/cgroup.procs" && echo "$1" >"$blkio/cgroup.procs" || no_setup "the cgroups"; }
written_kb() { awk '{ printf "%.0f", $7 / 2 }' "/sys/dev/block/$(mountpoint -d "$T/n0")/stat"; }
at_start=$(written_kb) || no_setup "the disk has no counters"
flags=(--drain-rate 100KB/s --restore-wait 2s)
agent n0 r0 A "${flags[@]}"; confine "${pid[n0]}"; agent n1 r1 A "${flags[@]}"
[ -z "$NEIGHBOR" ] || agent n3 r0 A "${flags[@]}"
up ${#pid[@]}
cat >"$T/job" <<'END'
echo $$ >"$1/cgroup.procs" && exec "${@:2}"
END
KEDGE_STORE=$S KEDGE_RUN=first KEDGE_RANK=0 KEDGE_SIZE=1 KEDGE_SOCKET=$T/n0.sock \
    bash "$T/job" "$memory" "$T/rank" 1 "await$T/never" >"$T/first" 2>&1 &
job=($!); began=$SECONDS
within 120 said first "saved step 1" || no_setup "the first run: $(cat "$T/first")"
if [ -z "$CONTROL" ]; then
    bash "$T/job" "$memory" python3 - "$memory/memory.stat" "$T/full" <<'END' &
import sys, time
print(1000, file=open("/proc/self/oom_score_adj", "w"), flush=True) # should the kernel need a victim after all
def used():
    stat = dict(line.split() for line in open(sys.argv[1]))
    return int(stat["total_rss"]) + int(stat["total_shmem"])
taken = []
while used() < (1024 - 45) << 20 and len(taken) < 400:
    taken.append(b"x" * (1 << 20))
    time.sleep(0.005)
open(sys.argv[2], "w")
time.sleep(600)
END
    job+=($!)
    grown() { [ -e "$T/full" ] || grep -q '^oom_kill [1-9]' "$memory/memory.oom_control"; }
    within 120 grown || no_setup "the job did not grow"
fi
lacks() { holds list "j[0]['bundles_short']"; }
freed() { awk '$1 == "total_shmem" { exit $2 > 100e6 }' "$memory/memory.stat"; }
if [ -n "$NEIGHBOR" ] && [ -z "$CONTROL" ]; then
    ((SECONDS - began < (KB << 10) / rate - 1)) || no_setup "the disk may have had the copy before the job grew"
    within 120 freed || wrong "the agent keeps its buffer"
    (($(written_kb) - at_start < KB)) || wrong "the agent waited for its disk, and handed nothing over"
else
    within 2 lacks
fi
op list
stop n1; crash; speed 0
agent n2 r1 A "${flags[@]}"; up ${#pid[@]}
play second n0
[ "$(restored second)" = 1 ] && exit 0
wrong "one node died, and the saved checkpoint is lost: $(cat "$T/second")"
