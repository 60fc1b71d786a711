#!/bin/bash
# One node's disk confirms its writes and stores wrong bytes. A pin waits for a slow store. `kedge verify` finds that node's copies damaged, and has them written again, to the same disk.
# Wrong: it says "mended" and "intact" and gives 0, the status says that the checkpoint survives any rack, and the new copies are as bad as the old. The other rack's loss then costs the pin.
# Right (the brief: "verified copies in two distinct failure domains"; promise 1; `kedge verify --help`: 7 "if damage is left"): verify fails, and the pin survives.
# With CONTROL=1 the disk is well again before the verify.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
build lyingfs.c lyingfs
mkdir back n1; ./lyingfs back n1 2>/dev/null &
first_at_exit 'umount -l "$T/n1"'
within 120 mountpoint -q n1 || no_setup "no FUSE"
flags=(--nodes 3 --drain-rate 1kB/s --restore-wait 3s --heartbeat 1s)
export KEDGE_LOOP_IS_DISK=1
for n in 0 1 2; do agent n$n rack$n A "${flags[@]}"; done; up 3
touch lies
play first "n0 n1 n2" p1 2 3 || no_setup "$(cat first)"
control && rm lies
op verify --step 1; first=$?
op status | tee status
is_repaired() { holds list "not any(c['bundles_short'] for c in j)"; }
[ $first = 0 ] || within 100 is_repaired || wrong "verify gave $first, and no other disk has stood in: $(op list)"
# The pin's good copy of a bundle of which n1 has the other.
for file in back/store-*/bundles/*.bundle; do
  name=${file##*/}; for other in n[02]/store-*/bundles/"${name%-*}"-*.bundle; do cmp -s -n 500000 "$file" "$other" || lost=${other%%/*}; done
done
stop "${lost:=n0}"; rm -rf "$lost"; agent "$lost" "rack${lost#n}" A "${flags[@]}"; up 3
within 60 holds list "[c for c in j if c['step'] == 1 and c['whole']]" && op verify --step 1 >verdict
grep -q "(step 1)" verdict && ! grep -q "is lost" verdict && right "the pin has outlived the rack"
op list
wrong "verify called the pin mended and intact, the status was '$(head -n 1 status)', and the pin is lost with one rack"
