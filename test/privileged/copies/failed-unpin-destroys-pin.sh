#!/bin/bash
# A pin waits for a slow store, which then turns read-only. `kedge unpin` times out, since the store log cannot be written. The allocation
# ends, the store is mended, and the next allocation starts on the same nodes, with all their disks.
# Wrong: the unpin has half happened. The checkpoint is still pinned, but its copies were deleted, so `kedge drain --wait` fails with 7.
# Right (promises 8 and 11): the checkpoint is either unpinned, or pinned and whole. The drain succeeds in both cases.
# CONTROL=1 leaves the unpin out.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
export KB=2048
for n in 0 1 2; do agent n$n rack$n A --nodes 3 --drain-rate 50KB/s; done
up 3
play first "n0 n1 n2" 1 p2 3 4 || no_setup "$(cat first)"
pin=$(saved_id first 2)
op pin "$pin" || no_setup "no pin"
mount --bind -o ro "$S/log" "$S/log" || no_setup "no mount"
at_exit 'umount -l "$S/log"'
if ! control; then
  op unpin "$pin" --timeout 8s && no_setup "the unpin was stored"
fi
op list
stop n0 n1 n2
await umount "$S/log"
for n in 0 1 2; do agent n$n rack$n B --nodes 3 --restore-wait 5s; done
up 3
op drain --wait --timeout 100s >drain.log 2>&1 || wrong "the drain exits with $?: $(tail -n 1 drain.log)"
op list
right "every pin is durable"
