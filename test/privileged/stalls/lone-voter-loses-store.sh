#!/bin/bash
# A job has two nodes in two racks, and so one voter. That node loses its mount of the store. The other keeps its own, and holds every shard.
# Wrong: the lead can go only to a voter, so it stays, and nothing becomes durable for as long as the mount is gone.
# Right (promise 13; promises.md; a fault "may cost time"): the other node takes over, and the checkpoint becomes durable.
# With CONTROL=1 it is the other node that loses its mount.
. "$(dirname "$0")/../../lib/lib.sh" agents
new_store; store_made=1
as=(unshare --mount); for n in a b; do agent $n $n A --nodes 2; done; as=(); up 2
play first "a b" 1 durable || no_setup "$(cat first)"
victim=$(ask status "j['leader']")
! control || victim=$(tr ab ba <<<"$victim")
nsenter --target "${pid[$victim]}" --mount mount -t tmpfs -o ro,mode=700 none "$S" || no_setup "no mount"
WAIT=45 play second "a b" 2 durable
cat second
said second "saved step 2" || no_setup "step 2 was not saved"
said second "durable step 2" || wrong "step 2 is not durable after 45 s, though one node has the store and all of the data"
right "step 2 is durable"
