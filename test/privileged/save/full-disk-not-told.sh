#!/bin/bash
# The agents have a --disk cap, and another program fills one node's disk, so that its writes fail with ENOSPC (a quota does the same,
# with any cap). The other node's disk is fine. The full node neither holds its partner's copy in memory, as it does when its disk
# fails in any other way, nor says that it is full. The partner tries again 5 times a second, the checkpoint stays open for the whole
# --attempt-deadline (here an hour), and is then skipped for "deadline", blaming the healthy node. Neither the job nor status hears of a full disk.
# Right (promise 7: the job and the operator are told why; promises.md: a node does without a failing disk): the checkpoint is saved,
# or it is skipped with a reason that names node1 and the lack of room. CONTROL=1 leaves the disk empty. Needs root, for a loop mount.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts local
export KEDGE_SOCKET=$T/none.sock KEDGE_SNAPSHOT=copy
at_exit 'umount -l "$T/k/node1"'
build state.c state
mkdir -p k/node1; truncate -s 400M img; mkfs.ext4 -q -m0 img && mount -o loop img k/node1 && rmdir k/node1/lost+found || no_setup
cluster up --nodes 2 --racks 2 --plain-store --disk 200MiB -- --attempt-deadline 1h
for r in 0 1; do
  KEDGE_RUN=r1 KEDGE_RANK=$r KEDGE_SIZE=2 "$K" local exec --dir "$T/k" -- ./state noise 16 1 saved110 touchready$r awaitgo 2 saved135 > log$r 2>&1 &
done
for _ in $(seq 1200); do [ -e ready0 -a -e ready1 ] && break; sleep 0.1; done
grep -q 'saved110: rc 0' log0 || { touch go; no_setup "step 1 was not saved"; }
sleep 1; [ -n "$CONTROL" ] || fallocate -l $(($(df -B1 --output=avail k/node1 | tail -1) - 4000000)) k/node1/other-program || { touch go; no_setup; }
touch go; wait; result=$(grep saved135 log0)
"$K" local exec --dir "$T/k" -- "$K" status
[[ $result = *'rc 0'* ]] && right "step 2 was saved"
[[ $result != *'rc -5'* ]] && grep -iE 'room|space|full' <<< "$result" | grep -q node1 && right "$result"
wrong "with node1's disk full: $result"
