#!/bin/bash
# A batch script sets the same KEDGE_RUN in every allocation. The first run makes twelve calls, and the second, on the same disks, makes four.
# Wrong: the copies of the first run's deleted checkpoints pass for calls that are still open. They keep their room.
# Right (promise 7): only the last two checkpoints stay on the nodes.
# CONTROL=1 gives the second run an ID of its own.
. "$(dirname "$0")/../../lib/lib.sh" agents
for n in 0 1; do agent n$n r$n A --nodes 2; done; up 2
as_rank 0 1 ocean ./rank {1..12} durable >first || no_setup "$(cat first)"
stop n0 n1
for n in 0 1; do agent n$n r$n B --nodes 2; done; up 2
run=ocean; ! control || run=ocean2
as_rank 0 1 $run ./rank {13..16} durable awaitend >second &
await said second "durable step 16"
copies() { find n0 -name '*.bundle' | wc -l; }
within 60 eval '[ "$(copies)" = 2 ]'; left=$(copies)
touch end; wait $!
[ "$left" = 2 ] || wrong "n0 still has the copies of $left checkpoints"
right "the old copies are gone"
