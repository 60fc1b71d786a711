#!/bin/bash
# Steps 20, a pin, and 30 are saved on two nodes, and wait for the store. A cleaner empties the --dir of n0 under its running agent. Kedge notices,
# copies every bundle back, and `kedge verify` finds nothing wrong. Later n1 is lost, and the job goes on in an allocation of n0 and a spare.
# Wrong: the commit records were never written again on n0. It has every shard, but the job resumes from step 10, and the pin is lost.
# Right (promises 1 and 4): a checkpoint that has been repaired survives the loss of one domain.
# CONTROL=1 leaves the cleaner out.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
for n in 0 1; do agent n$n r$n A --nodes 2; done; up 2
play first "n0 n1" 10 durable || no_setup "$(cat first)"
mount --bind -o ro "$S/checkpoints" "$S/checkpoints" || no_setup "no mount"
at_exit 'umount -l "$S/checkpoints"'
play second "n0 n1" p20 30 || no_setup "$(cat second)"
await_record "$(saved_id second 20)" n0
await_record "$(saved_id second 30)" n0
has_all() { [ "$(find n0 -name '*.bundle' | wc -l)" = 4 ] && holds list "not any(c['bundles_short'] or c['bundles_unsynced'] for c in j)"; }
await has_all
control || rm -r n0/store-* || no_setup "nothing was removed"
await has_all
await op verify
op list
echo "n0 has $(find n0 -name '*.bundle' | wc -l) bundles and $(find n0 -name '*.record' | wc -l) records"
stop n0 n1
await umount "$S/checkpoints"
agent n0 r0 B --nodes 2 --restore-wait 5s; agent n2 r2 B --nodes 2 --restore-wait 5s; up 2
play third "n0 n2" || wrong "the job does not resume: $(cat third)"
op list
[ "$(restored third)" = 30 ] || wrong "one domain was lost after a repair, and the job resumed from step $(restored third), and not 30"
op drain --wait --timeout 100s || wrong "the pin does not reach the store"
right "the job resumed from step 30, and the pin is durable"
