#!/bin/bash
# The rule keeps every tenth step, and several of those wait for a slow store, which then turns read-only. `kedge keep 2 --yes` times out, since the
# store log cannot be written. The allocation ends, the store is mended, and the next allocation starts on the same nodes, with all their disks.
# Wrong: the command has half happened. The store's rule is still the long one, but the saved checkpoints that it names were deleted.
# Right (promises 8 and 11): either the rule is the short one, or its checkpoints reach the store.
# CONTROL=1 leaves the command out.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
export KB=2048
for n in 0 1 2; do agent n$n r$n A --nodes 3 --drain-rate 50KB/s; done; up 3
op keep 2,10steps:20 || no_setup "no rule"
play first "n0 n1 n2" 10 20 30 40 50 60 || no_setup "$(cat first)"
[ "$(steps saved)" = "10 20 30 40 50 60" ] || no_setup "only $(steps saved) wait"
mount --bind -o ro "$S/log" "$S/log" || no_setup "no mount"
at_exit 'umount -l "$S/log"'
control || ! op keep 2 --yes --timeout 8s || no_setup "the rule was stored"
stop n0 n1 n2
await umount "$S/log"
for n in 0 1 2; do agent n$n r$n B --nodes 3 --restore-wait 5s; done; up 3
op drain --wait --timeout 100s; echo "drain --wait gives $?"
op list
op keep | grep 10steps || right "the command took effect as a whole"
within 20 holds list "{10, 20, 30, 40, 50, 60} <= {c['step'] for c in j if c['state'] == 'durable'}" ||
  wrong "the command failed and the rule still names every tenth step, but only $(steps durable) are left"
right "the rule's checkpoints are durable"
