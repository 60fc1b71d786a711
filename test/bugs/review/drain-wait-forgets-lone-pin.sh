#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# One rack, so a save goes through the store. Step 10 is durable, and then the store fills up. The job pins its last step, 20, and
# exits; every call returns KEDGE_OK. The leader commits step 20, and tries again and again to drain it. The job script runs `kedge drain --wait`.
# Wrong: after --attempt-deadline that exits with 0, for step 10. The pin is neither in the store nor listed as missed.
# Right (promise 13: it waits "for every pin, and fail[s] if one cannot get there"): it fails, or is still waiting at its --timeout.
# With CONTROL=1 the nodes are in two racks.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare --mount bash "$0"
# shellcheck source-path=SCRIPTDIR source=../core/lib.sh disable=SC1091
. "$(dirname "$0")/../core/lib.sh"
trap 'end_all; umount -l "$d/fs"; rm -rf "$d"' EXIT
mkdir "$d/fs"; mount -t tmpfs -o size=16m,mode=700 store "$d/fs" || nope "no mount"
store=$d/fs/store; export KB=4096
for n in a b; do agent $n "rack${CONTROL:+$n}" A --nodes 2 --attempt-deadline 4s; done; up 2
launch out "a b" 10 durable "mark$d/ready" "await$d/full" q20
within 60 test -e "$d/ready" || nope "step 10: $(cat "$d/out")"
head -c 5M /dev/zero >"$d/fs/output"; touch "$d/full"
ended || { echo "the job was told: $(cat "$d/out")"; exit 0; }
op drain --wait --timeout 15s >"$d/drain" 2>&1; rc=$?
echo "drain --wait exited with $rc: $(tail -n 3 "$d/drain")"; op list
[ $rc != 0 ] || holds list "[c for c in j if c['step'] == 20 and c['state'] == 'durable']" || { echo "the pin of step 20 is not in the store"; exit 1; }
