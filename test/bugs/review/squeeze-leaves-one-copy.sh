#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# A node has 1 GiB and a sound but slow disk, of 25 MB/s. Its rank saves 350 MiB. The job then takes memory until 45 MiB are left,
# which harms nobody. Then the partner dies, and no other node does.
# Wrong: the node has given up its own copy for the memory, so the saved checkpoint is lost.
# Right (promise 1): it is restored. Needs cgroup v1 and a loop device.
# CONTROL=1: the job takes no more memory. NEIGHBOR=1: the node's rack has another node, and the memory must come back too.
[ -n "$INSIDE" ] || { unshare --mount true || exit 2; INSIDE=1 exec unshare --mount bash "$0"; }
# shellcheck source-path=SCRIPTDIR source=../core/lib.sh disable=SC1091
. "$(dirname "$0")/../core/lib.sh"
export KEDGE_SNAPSHOT=copy KB=$((350 << 10))
memory=/sys/fs/cgroup/memory/${d##*/}; blkio=/sys/fs/cgroup/blkio/${d##*/}
speed() { echo "$(mountpoint -d "$d/n0") $1" >"$blkio/blkio.throttle.write_bps_device"; }
finish() { speed 0; end_all; umount -l "$d/n0"; within 10 rmdir "$memory"; within 10 rmdir "$blkio"; rm -rf "$d"; } 2>/dev/null
{ mkdir "$memory" "$blkio" && echo 1G >"$memory/memory.limit_in_bytes"; } || nope "no cgroup v1"
{ mkdir "$d/n0" && truncate -s 4G "$d/image" && mkfs.ext4 -q "$d/image" && mount -o loop "$d/image" "$d/n0"; } || nope "no ext4 image"
losetup --direct-io=on "$(findmnt -no SOURCE "$d/n0")" && speed 25000000 || nope "the disk cannot be slowed"
confine() { echo "$1" >"$memory/cgroup.procs" && echo "$1" >"$blkio/cgroup.procs" || nope "the cgroups"; }
flags=(--drain-rate 100KB/s --restore-wait 2s)
agent n0 r0 A "${flags[@]}"; confine "${pid[n0]}"; agent n1 r1 A "${flags[@]}"
[ -z "$NEIGHBOR" ] || agent n3 r0 A "${flags[@]}"
up ${#pid[@]}
cat >"$d/job" <<'END'
echo $$ >"$1/cgroup.procs" && exec "${@:2}"
END
KEDGE_STORE=$store KEDGE_RUN=first KEDGE_RANK=0 KEDGE_SIZE=1 KEDGE_SOCKET=$d/n0.sock \
    bash "$d/job" "$memory" "$d/rank" 1 "await$d/never" >"$d/first" 2>&1 &
job=($!); began=$SECONDS
within 60 said first "saved step 1" || nope "the first run: $(cat "$d/first")"
if [ -z "$CONTROL" ]; then
    bash "$d/job" "$memory" python3 - "$memory/memory.stat" "$d/full" <<'END' &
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
    grown() { [ -e "$d/full" ] || grep -q '^oom_kill [1-9]' "$memory/memory.oom_control"; }
    within 60 grown || nope "the job did not grow"
fi
lacks() { holds list "j[0]['bundles_short']"; }
freed() { awk '$1 == "total_shmem" { exit $2 > 100e6 }' "$memory/memory.stat"; }
if [ -n "$NEIGHBOR" ] && [ -z "$CONTROL" ]; then
    ((SECONDS - began < 13)) || nope "the disk may have had the copy before the job grew"
    within 60 freed || { echo "the agent keeps its buffer"; exit 1; }
    grep -q "gave the job the memory of a copy" "$d/n0.log" || { echo "the agent waited for its disk, and handed nothing over"; exit 1; }
else
    within 2 lacks
fi
op list
stop n1; crash; speed 0
agent n2 r1 A "${flags[@]}"; up ${#pid[@]}
run second n0
[ "$(restored second)" = 1 ] && exit 0
echo "one node died, and the saved checkpoint is lost: $(cat "$d/second")"
exit 1
