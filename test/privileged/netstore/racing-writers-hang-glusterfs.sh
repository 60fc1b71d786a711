#!/bin/bash
# Four nodes begin thirty drains together, on a GlusterFS store. Then they write one file at once, again and again, as two do in a hedged drain, or with the lease at a change of leader.
# Wrong: one looks for a directory while another makes it, which leaves it stale for good. Or their renames deadlock the file system.
# Right: all the writes end. With CONTROL=1 there is one writer.
# Takes about 30 s.
. "$(dirname "$0")/../../lib/lib.sh" netfs
go -C "$ROOT" build -buildvcs=false -o "$T/writer" ./test/privileged/netstore/writer || no_setup "no writer"
cc -shared -fPIC -o slow_mkdir.so "$HERE/slow_mkdir.c" || no_setup "no library"
LD_PRELOAD=$T/slow_mkdir.so . "$HERE/glusterfs.sh"
nodes=4; ! control || nodes=1
mount_nodes $nodes
new_store "$T/shared/job"
for ((i = 0; i < nodes; i++)); do { ./writer "$T/mounts/of/node$i/job" $i; echo $? >>ended; } & done
all_ended() { [ "$(wc -l <ended)" = $nodes ]; } 2>/dev/null
within 150 all_ended || wrong "the writers hang"
! grep -qv '^0$' ended || wrong "a writer has failed"
right "all the writes ended"
