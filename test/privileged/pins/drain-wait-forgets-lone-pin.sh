#!/bin/bash
# One rack, so a save goes through the store. Step 10 is durable, and then the store fills up. The job pins its last step, 20, and
# exits; every call returns KEDGE_OK. The leader commits step 20, and tries again and again to drain it. The job script runs `kedge drain --wait`.
# Wrong: after --attempt-deadline that exits with 0, for step 10. The pin is neither in the store nor listed as missed.
# Right (promise 13: it waits "for every pin, and fail[s] if one cannot get there"): it fails, or is still waiting at its --timeout.
# With CONTROL=1 the nodes are in two racks.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
at_exit 'umount -l "$T/fs"'
mkdir "$T/fs"; mount -t tmpfs -o size=16m,mode=700 store "$T/fs" || no_setup "no mount"
S=$T/fs/store; export KB=4096
for n in a b; do agent $n "rack${CONTROL:+$n}" A --nodes 2 --attempt-deadline 4s; done; up 2
launch out "a b" 10 durable "touch$T/ready" "await$T/full" q20
within 120 test -e "$T/ready" || no_setup "step 10: $(cat "$T/out")"
head -c 5M /dev/zero >"$T/fs/output"; touch "$T/full"
ended || right "the job was told: $(cat "$T/out")"
op drain --wait --timeout 15s >"$T/drain" 2>&1; rc=$?
echo "drain --wait exited with $rc: $(tail -n 3 "$T/drain")"; op list
[ $rc != 0 ] || holds list "[c for c in j if c['step'] == 20 and c['state'] == 'durable']" || wrong "the pin of step 20 is not in the store"
