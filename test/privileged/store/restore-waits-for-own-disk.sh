#!/bin/bash
# No node or disk has a fault. The agents have the documented --memory, 1.25 times the state, and disks that write 40 MB/s.
# The job crashes just after a save, and is launched again. Each node is still writing its own copy, from the compressed buffer.
# The restore will not unpack into that buffer, finds no room for a second, and fails with KEDGE_ENOROOM after --restore-wait.
# Right (promise 4): the job resumes from step 1, which is whole in memory and on the partner's disk.
# CONTROL=1 launches only once the disks are idle. Needs root, for loop mounts and a blkio cgroup.
# Takes about 60 s.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts local
export KEDGE_SOCKET=$T/none.sock KEDGE_SNAPSHOT=copy
G=/sys/fs/cgroup/blkio$(awk -F: '$2 == "blkio" {print $3}' /proc/self/cgroup)/${T##*/}
throttle() { for n in 0 1; do echo "$(mountpoint -d "$T/k/node$n") $1" > "$G/blkio.throttle.write_bps_device" || return; done; }
first_at_exit 'throttle 0'; at_exit 'sleep 1; umount -l "$T"/k/node[01]; rmdir "$G"'
build state.c state
for n in 0 1; do mkdir -p k/node$n; truncate -s 20G img$n; mkfs.ext4 -q -m0 -J size=8 img$n && mount -o loop,noinit_itable img$n k/node$n && rmdir k/node$n/lost+found || no_setup; done
mkdir "$G" && throttle ${RATE:-40000000} || no_setup
(echo $BASHPID > "$G/cgroup.procs" && "$K" local up --dir "$T/k" --nodes 2 --racks 2 --store-rate 1MB/s --memory 2000MiB >/dev/null) || no_setup
job() { local run=$1 pids=; shift
  for r in 0 1; do KEDGE_RUN=$run KEDGE_RANK=$r KEDGE_SIZE=2 timeout ${limit:-110} "$K" local exec --dir "$T/k" -- ./state field 1600 "$@" >> "$run.log" 2>&1 & pids+=" $!"; done; wait $pids; }
job a r1 saved110 die; cat a.log
[ "$(grep -c 'saved110: rc 0' a.log)" = 2 ] || no_setup "step 1 was not saved"
[ -n "$CONTROL" ] && for _ in $(seq 120); do [ "$(ls k/node[01]/*/bundles/*.bundle | wc -l)" = 4 ] && break; sleep 1; done
# With STALL, the disks stand still for so many seconds of the restore.
[ -z "$STALL" ] || { throttle 4096; (sleep "$STALL"; throttle 40000000) & }
limit=$((90 + ${STALL:-0})) job b; cat b.log; result=$(grep 'rank 0 restore' b.log)
[ "$(grep -c 'restore: rc 0 step 1' b.log)" = 2 ] && ! grep -q WRONG b.log && right "$result"
wrong "with no fault, a saved checkpoint was not restored: $result"
