#!/bin/bash
# Two racks, the documented --memory (1.25 times the state), and a slow store. One node's disk hangs for 9 s during one save, and is
# well from then on. The node has given up the disk for that bundle, has no memory for a second copy, and never tries the disk again.
# So the bundle keeps the rank's only buffer, and every checkpoint of the job is skipped until the store has it: a whole drain.
# Right (faults.md: the node "tries its disk again at each checkpoint"): saving goes on once the disk is back.
# CONTROL=1 leaves the disk alone. Needs root, for a loop mount and fsfreeze.
# Takes about 60 s.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts local
export KEDGE_SOCKET=$T/none.sock KEDGE_SNAPSHOT=copy
first_at_exit 'fsfreeze -u "$T/k/node1"'; at_exit 'umount -l "$T/k/node1"'
build state.c state
mkdir -p k/node1; truncate -s 1G img; mkfs.ext4 -q -m0 img && mount -o loop img k/node1 && rmdir k/node1/lost+found || no_setup
cluster up --nodes 4 --racks 2 --store-rate 500kB/s --memory 80MiB
words() { for s in $(seq "$1" "$2"); do echo "$s saved20 sleep4"; done; }
for r in 0 1 2 3; do
  KEDGE_RUN=r1 KEDGE_RANK=$r KEDGE_SIZE=4 "$K" local exec --dir "$T/k" -- ./state noise 64 r1 saved20 sleep2 touchready awaitgo r2 saved20 awaitwell $(words 3 12) > log$r 2>&1 &
done
for _ in $(seq 1200); do [ -e ready ] && break; sleep 0.1; done
[ -n "$CONTROL" ] || fsfreeze -f k/node1 || { touch go well; no_setup; }
touch go; sleep 9; fsfreeze -u k/node1 2>/dev/null; sleep 2; touch well; wait
saved=$(grep saved20 log0 | awk '{printf "%s", $5 == 0 ? "s" : "-"}'); echo "each checkpoint, saved or not: ${saved:0:2} | with the disk back: ${saved:2}"
[ "${saved:0:2}" = ss ] || no_setup "steps 1 and 2 were not saved"
[[ ${saved: -5} = *s* ]] && right "saving went on"
wrong "40 s after the disk came back, nothing more is saved: $(grep 'rc 2' log0 | tail -1 | cut -d' ' -f9-)"
