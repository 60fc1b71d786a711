#!/bin/bash
# Four nodes write one file of a GlusterFS store at once, again and again, as two do in a hedged drain, or with the lease at a change of leader.
# Wrong: their renames deadlock the file system.
# Right: all the writes end. With CONTROL=1 there is one writer.
# Takes about 30 s.
. "$(dirname "$0")/../../lib/lib.sh" netfs
go -C "$ROOT" build -buildvcs=false -o "$T/writer" ./test/privileged/netstore/writer || no_setup "no writer"
. "$HERE/glusterfs.sh"
nodes=4; ! control || nodes=1
mount_nodes $nodes
new_store "$T/shared/job"
for ((i = 0; i < nodes; i++)); do { ./writer "$T/mounts/of/node$i/job"; echo $? >>ended; } & done
all_ended() { [ "$(wc -l <ended)" = $nodes ]; } 2>/dev/null
within 150 all_ended || wrong "the writers hang"
! grep -qv '^0$' ended || wrong "a writer has failed"
right "all the writes ended"
