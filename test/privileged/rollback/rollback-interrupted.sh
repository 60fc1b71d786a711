#!/bin/bash
# The store has a pin of step 10, and steps 30 and 40. It turns read-only for a while, so `kedge rollback` to the pin
# times out, and the allocation ends. The store is mended. The next agents take the rollback's record from the nodes,
# but not its files in the store: it is listed as lost, and it has passed over steps 30 and 40. Every file is whole, and
# no restore works. A power cut in the middle of a rollback does the same.
# Right (promise 4): the job resumes from step 10, or from step 40 if the rollback did not exit with 0. CONTROL=1 leaves the store writable.
. "$(dirname "$0")/../../lib/lib.sh" pair
at_exit 'umount -l "$S"'
pair_up && pair_job p10 durable 20 durable 30 durable 40 durable >log && op clean >>log || no_setup "$(cat log)"
[ -n "$CONTROL" ] || { mount --bind "$S" "$S" && await mount -o remount,ro,bind "$S"; } || no_setup "no mount"
op rollback --timeout 4s --step 10 && want=10 || want='[14]0'
pair_down; umount "$S" 2>/dev/null
pair_up || no_setup "no agents"
timeout 110 "$K" local exec --dir k -- sh -c 'KEDGE_SIZE=2; KEDGE_RUN=next; export KEDGE_SIZE KEDGE_RUN; KEDGE_RANK=0 ./rank & KEDGE_RANK=1 ./rank; wait' | tee log; op list
op verify --store-only >/dev/null || no_setup "the store is damaged"
grep -q "restored step $want " log && ! grep -q "WRONG BYTES" log && right "$(grep -m1 -o 'restored step [0-9]*' log)"
wrong "the store verifies, but the job did not resume from step $want"
