#!/bin/bash
# One node's disk is read-only for a few checkpoints, and then writable again. The agents have the --disk that they ask for themselves.
# The files that the agent could not delete meanwhile are never deleted, and stay charged to its cap. So once the disk is
# well again, that node has no room for a checkpoint, and every checkpoint of the whole job is skipped from then on.
# Right (promises.md: a node does without a failing disk, which is retried at each checkpoint; promise 7, files stay under their cap):
# saving goes on after the disk is back. CONTROL=1 leaves the disk alone. Needs root, for a loop mount.
# Takes about 40 s.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts local
export KEDGE_SOCKET=$T/none.sock KEDGE_SNAPSHOT=copy
at_exit 'umount -l "$T/k/node1"'
build state.c state
mkdir -p k/node1; truncate -s 600M img; mkfs.ext4 -q -m0 img && mount -o loop img k/node1 && rmdir k/node1/lost+found || no_setup
cap=130 # MiB: (keep + 2) checkpoints, in 2 copies, of 16 MiB
cluster up --nodes 2 --racks 2 --plain-store --disk ${cap}MiB
words() { for s in $(seq "$1" "$2"); do echo "$s saved20 sleep1"; done; }
for r in 0 1; do
  KEDGE_RUN=r1 KEDGE_RANK=$r KEDGE_SIZE=2 "$K" local exec --dir "$T/k" -- ./state noise 16 \
    $(words 1 5) touchfirst$r awaitsick $(words 6 11) touchsecond$r awaitwell $(words 12 36) touchthird$r > log$r 2>&1 &
done
reach() { for _ in $(seq 1000); do [ -e "$1"0 -a -e "$1"1 ] && return; sleep 0.1; done; cat log0; no_setup "the job did not get to $1"; }
reach first
[ -n "$CONTROL" ] || mount -o remount,ro k/node1 || no_setup
touch sick; reach second
mount -o remount,rw k/node1 || no_setup
touch well; reach third; wait
saved=$(grep saved20 log0 | awk '{printf "%s", $5 == 0 ? "s" : "-"}')
echo "each checkpoint, saved or not: ${saved:0:5} | while read-only: ${saved:5:6} | after: ${saved:11}"
[ "${saved:0:5}" = sssss ] || no_setup
used=$(du -sm --apparent-size k/node1 | cut -f1); echo "node1 has $used MiB of files, under a cap of $cap MiB:"; ls -s k/node1/*/bundles
last=${saved:21}; last=${last//-}
((${#last} >= 13)) || wrong "with the disk well again, ${#last} of the last 15 checkpoints were saved: $(grep -v 'rc 0' log0 | tail -1 | cut -d' ' -f9-)"
((used <= cap + 1)) || wrong "node1 has $used MiB of files, over its cap of $cap MiB"
echo "RIGHT: saving went on, and node1 has $used MiB of files"
