#!/bin/bash
# Six nodes in three racks. ONE idle node loses its mount of the store, as when a file system evicts a client. That node happens to lead.
# Wrong: it stays the leader, so nothing becomes durable for the rest of the allocation, though the store and five nodes are healthy.
# The next allocation, on other nodes, has lost all the work since.
# Right (promises.md: a fault of one node "may cost time"; the store is not down): another node takes over, and `kedge drain --wait` succeeds.
# With CONTROL=1 the node that loses its mount is not the leader.
. "$(dirname "$0")/../../lib/lib.sh" agents
mkdir $T/fs; S=$T/fs/store
as=(unshare --mount --propagation private)
agent n0 r0 A --nodes 6; up 1
for i in 1 2 3 4 5; do agent n$i r$((i % 3)) A --nodes 6; done; up 6
as=()
launch out "n1 n2" 10 durable sleep4 touch$T/ready await$T/go 20 30
within 120 test -e $T/ready || no_setup "no first checkpoint"
victim=$(ask status "j['leader']")
[ -z "$CONTROL" ] || victim=$([ $victim = n5 ] && echo n4 || echo n5)
nsenter --mount -t ${pid[$victim]} mount -t tmpfs none $T/fs || no_setup "mount"
touch $T/go; ended || no_setup "no save: $(cat $T/out)"
op drain --wait --timeout 90s; rc=$?
op status | head -7
echo "$victim alone lost the store, and after 90 s at most kedge drain --wait exited with $rc"
[ $rc = 0 ] || exit 1
op list --store-only --json | python3 -c "import json,sys; sys.exit(not any(c['step'] == 30 and c['state'] == 'durable' for c in json.load(sys.stdin)))" || wrong "but the store does not have step 30"
