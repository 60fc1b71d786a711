#!/bin/bash
# Step 10 is durable, and step 20 is saved. Both copies of step 20 rot, and `kedge verify` lists it as lost. The job is then launched again.
# Wrong: the restore gives step 10 and KEDGE_OK, with no remark to the program or in the restore's event.
# Right (promise 4): a restore that takes an older checkpoint says so.
# CONTROL=1 removes the two copies in place of the rot. The restore then does say so.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
build tell.c
for n in 0 1; do agent n$n r$n A --nodes 2; done; up 2
play first n0 10 durable || no_setup "$(cat first)"
mount --bind -o ro "$S/checkpoints" "$S/checkpoints" || no_setup "no mount"
at_exit 'umount -l "$S/checkpoints"'
old=$(basename "$S"/checkpoints/*/00/*.bundle .bundle)
play second n0 20 || no_setup "$(cat second)"
await holds list "not any(c['bundles_unsynced'] for c in j)"
stop n0 n1
for file in n?/store-*/bundles/*.bundle; do
  [[ $file == *"$old"* ]] || if control; then rm "$file"; else flip "$file" 100000; fi
done
for n in 0 1; do agent n$n r$n B --nodes 2; done; up 2
op verify
[ "$(steps lost)" = 20 ] || no_setup "$(op list)"
as_rank 0 1 third ./model | tee third
op events | tail -n 2
! grep -qF 'restore gives 0 step 10 remark []' third || wrong "the restore went back from step 20 to step 10, and said nothing"
right "$(cat third)"
