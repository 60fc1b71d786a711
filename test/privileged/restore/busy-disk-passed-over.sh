#!/bin/bash
# The agents are started again on the same nodes, as in a new allocation. Every node has a whole, good copy on its own disk, which reads
# 25 MB/s: healthy by Kedge's line of 16 MB/s. So the restore should take about 27 s. But the agent queues up to 64 chunks at the disk,
# takes its own queue for a hung disk after 3 s, and then reads all the rest from the store, which gives each node 1 MB/s.
# Right (internals.md: each chunk comes from the fastest place that has it, and no read storm; README: resumes
# without reading the store): restored in about the disk's time. CONTROL=1 leaves the disks unthrottled. Needs root, for loop mounts and a blkio cgroup.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts local
export KEDGE_SOCKET=$T/none.sock KEDGE_SNAPSHOT=copy
G=/sys/fs/cgroup/blkio$(awk -F: '$2 == "blkio" {print $3}' /proc/self/cgroup)/${T##*/}; RATE=${RATE:-25000000}; RANKS=${RANKS:-64}
throttle() { for n in 0 1; do echo "$(mountpoint -d "$T/k/node$n") $1" > "$G/blkio.throttle.read_bps_device" || return; done; }
first_at_exit 'throttle 0'; at_exit 'sleep 1; umount -l "$T"/k/node[01]; rmdir "$G"'
build state.c state
for n in 0 1; do mkdir -p k/node$n; truncate -s 8G img$n; mkfs.ext4 -q -m0 -J size=8 img$n && mount -o loop,noinit_itable img$n k/node$n && rmdir k/node$n/lost+found || no_setup; done
mkdir "$G" || no_setup
up() { (echo $BASHPID > "$G/cgroup.procs" && "$K" local up --dir "$T/k" --nodes 2 --racks 2 --restore-wait 30s "$@" >/dev/null); }
job() { local run=$1 pids=; shift
  for r in $(seq 0 $((RANKS - 1))); do
    KEDGE_RUN=$run KEDGE_RANK=$r KEDGE_SIZE=$RANKS timeout 110 "$K" local exec --dir "$T/k" -- ./state noise $((1280 / RANKS)) "$@" >> "$run.log" 2>&1 & pids+=" $!"
  done; wait $pids; }
up || no_setup; job a r1 durable110
[ "$(grep -c 'durable110: rc 0' a.log)" = $RANKS ] || { cat a.log; no_setup "step 1 did not become durable"; }
for _ in $(seq 120); do [ "$(ls k/node[01]/*/bundles/*.bundle | wc -l)" = 4 ] && break; sleep 1; done
"$K" local down --dir "$T/k" >/dev/null; up --store-rate 2MB/s || no_setup
[ -n "$CONTROL" ] || throttle $RATE || no_setup
SECONDS=0; job b; took=$SECONDS
stored=$(awk '$1 == "rchar:" {print int($2 / 1e6)}' /proc/"$(basename k/run/pids/store*/server/* | cut -d. -f1)"/io)
[ "$(grep -c 'restore: rc 0 step 1' b.log)" = $RANKS ] && ! grep -q WRONG b.log && right "restored in $took s; the store has read $stored MB"
wrong "not restored after $took s, where the nodes' own disks need $((671000000 / RATE)) s; the store has read $stored MB meanwhile, at its full rate"
