#!/bin/bash
# One byte of a durable checkpoint rots on the disk of its S3 server. The server finds that by its own sums, and breaks off each read of that object.
# Two nodes have good copies, and the operator runs `kedge verify`.
# Wrong: the object is not written again, and the checkpoint stays "durable". Once the allocation has ended, it cannot be read.
# Right (promise 2): verify mends it from a node, as it does a file that gives EIO.
# CONTROL=1: nothing rots.
. "$(dirname "$0")/../../lib/lib.sh" minio agents
start_minio; export KB=9000; op_limit=150
agent n0 a one; agent n1 b one; agent n2 c one; up 3
play first "n0 n1" p1 durable || no_setup "$(cat first)"
part=$(find minio/bucket -path '*.bundle/*' -name part.1 | head -n 1); [ -n "$part" ] || no_setup "no file of a part"
control || flip "$part" 3000000
op verify; listed=$(steps durable)
op drain --wait; drained=$?
stop n0 n1 n2
op export out 2>why || wrong "verify has left the damage, the durable steps are '$listed', and drain --wait gives $drained; then: $(cat why)"
right "the store has a whole copy"
