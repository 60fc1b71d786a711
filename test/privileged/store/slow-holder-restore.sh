#!/bin/bash
# A node with 32 ranks is lost and replaced. The newest checkpoint is saved, and not yet durable, so its only copy of that node's
# shards is on a partner's disk. The disks read 25 MB/s, which Kedge counts as healthy (over 16 MB/s). The copy takes 25 s to read.
# The new node asks for up to 64 chunks at once, and gives each 3 s. Once the partner's queue is longer than that, every request times out,
# is still served to nobody, and is asked again. Nothing arrives any more, and the restore fails with KEDGE_EUNREACHABLE.
# Right (promises 1 and 4): the job resumes from step 1, at about the disk's speed.
# CONTROL=1 leaves the disks unthrottled. Needs root, for loop mounts and a blkio cgroup.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts local
export KEDGE_SOCKET=$T/none.sock KEDGE_SNAPSHOT=copy
G=/sys/fs/cgroup/blkio$(awk -F: '$2 == "blkio" {print $3}' /proc/self/cgroup)/${T##*/}; RATE=${RATE:-25000000}; RANKS=${RANKS:-32}
throttle() { for n in 1 2; do echo "$(mountpoint -d "$T/k/node$n") $1" > "$G/blkio.throttle.read_bps_device" || return; done; }
first_at_exit 'throttle 0'; at_exit 'sleep 1; umount -l "$T"/k/node[12]; rmdir "$G"'
build state.c state
for n in 1 2; do mkdir -p k/node$n; truncate -s 8G img$n; mkfs.ext4 -q -m0 -J size=8 img$n && mount -o loop,noinit_itable img$n k/node$n && rmdir k/node$n/lost+found || no_setup; done
mkdir "$G" || no_setup
(echo $BASHPID > "$G/cgroup.procs" && "$K" local up --dir "$T/k" --nodes 3 --racks 3 --store-rate 200kB/s --restore-wait 30s >/dev/null) || no_setup
job() { local run=$1 pids=; shift
  for r in $(seq 0 $((RANKS - 1))); do
    KEDGE_NODES=node0 KEDGE_RUN=$run KEDGE_RANK=$r KEDGE_SIZE=$RANKS timeout 110 "$K" local exec --dir "$T/k" -- ./state noise $((${MIB:-640} / RANKS)) "$@" >> "$run.log" 2>&1 & pids+=" $!"
  done; wait $pids; }
job a r1 saved110
[ "$(grep -c 'saved110: rc 0' a.log)" = $RANKS ] || { cat a.log; no_setup "step 1 was not saved"; }
[ -n "$CONTROL" ] || throttle $RATE || no_setup
"$K" local kill --dir "$T/k" --wipe node0 >/dev/null && "$K" local start --dir "$T/k" node0 >/dev/null || no_setup
SECONDS=0; job b; result=$(grep 'rank 0 restore' b.log)
[ "$(grep -c 'restore: rc 0 step 1' b.log)" = $RANKS ] && ! grep -q WRONG b.log && right "$result"
echo "meanwhile the disks read $(awk '$2 == "Read" {n += $3} END {print int(n / 1e6)}' "$G/blkio.throttle.io_service_bytes") MB"
wrong "a saved checkpoint was not restored after the loss of one node: ${result:-no answer in $SECONDS s}"
