#!/bin/bash
# The agents have the documented --memory: 1.25 times the state. In a job on two racks, one node's disk hangs. A checkpoint is saved all the same, and
# the job crashes and is launched again before that is durable (the store is slow). The checkpoint is whole in that node's buffer
# and on its partner's disk. But the buffer is compressed and waits for the disk, so the restore wants a second one, gets none,
# and fails on every rank with KEDGE_ENOROOM, at each launch.
# Right (promise 4; promises.md: "A restore that has waited 0.5 s for the disk also asks elsewhere"): the first launch resumes from step 2,
# and that still has copies in two racks (promise 1).
# CONTROL=1 leaves the disk alone. Needs root, for a loop mount and fsfreeze.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts local
export KEDGE_SOCKET=$T/none.sock KEDGE_SNAPSHOT=copy
first_at_exit 'fsfreeze -u "$T/k/node1"'; at_exit 'umount -l "$T/k/node1"'
build state.c state
mkdir -p k/node1; truncate -s 2G img; mkfs.ext4 -q -m0 img && mount -o loop img k/node1 && rmdir k/node1/lost+found || no_setup
cluster up --nodes 4 --racks 2 --store-rate 1MB/s --memory 200MiB
job() { local run=$1 pids=; shift
  for r in 0 1 2 3; do KEDGE_RUN=$run KEDGE_RANK=$r KEDGE_SIZE=4 "$K" local exec --dir "$T/k" -- ./state field 160 "$@" >> "$run.log" 2>&1 & pids+=" $!"; done; wait $pids; }
job a sleep2 touchready awaitgo r2 saved110 die &
for _ in $(seq 1200); do [ -e ready ] && break; sleep 0.1; done
[ -n "$CONTROL" ] || fsfreeze -f k/node1 || no_setup
touch go; wait; cat a.log
grep -q 'saved110: rc 0' a.log || no_setup "step 2 was not saved"
job b; cat b.log
short=$("$K" local exec --dir "$T/k" -- "$K" list --json | python3 -c "import json,sys; print(sum(c.get('bundles_short', 0) for c in json.load(sys.stdin) if c['step'] == 2))")
[ "$short" = 0 ] || wrong "after the restore, '$short' bundles of step 2 are not in two racks"
[ "$(grep -c 'restore: rc 0 step 2' b.log)" = 4 ] && ! grep -q WRONG b.log && right "the job resumed from step 2"
wrong "step 2 is saved and whole, but the launch failed to restore it: $(grep 'rank 1 restore' b.log)"
