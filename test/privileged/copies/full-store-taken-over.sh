#!/bin/bash
# A job's store is full for a while, so its lease stands still, and it saves step 2 on its nodes. A second allocation starts by
# mistake, without --take-over, on a network from which the first is out of reach. Then the store has room again.
# Wrong: the second allocation wins the store. The first one's agents exit, and the job goes back to step 1.
# Right (promise 4): the second is refused, and the first goes on.
# With CONTROL=1 the store is never full.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
mkdir shared && mount -t tmpfs -o size=32m,mode=755 none shared || no_setup "no mount"
S=$T/shared/store
at_exit 'umount -l "$T/shared"'
for n in a b; do agent $n $n A --nodes 2; done; up 2
launch first "a b" 1 durable "await$T/full" 2 "await$T/free" 3 durable
await said first "durable step 1"
fill() { cat /dev/zero >>shared/ballast 2>/dev/null; }
control || { fill; until [ -e room ]; do fill; done & filler=$!; }
touch full
await said first "saved step 2"
as=(unshare --net sh -c 'ip link set lo up; exec "$@"' sh)
for n in c d e f; do agent $n $n B; done
as=()
refused() { grep -qs "the store is in use" c.log; }
within 14 refused
touch room; control || wait "$filler"
rm -f shared/ballast
within 30 grep -qs "the store is in use" a.log b.log c.log
touch free
ended
cat first; tail -n 1 a.log c.log
said first "durable step 3" || wrong "a second allocation without --take-over has ended the job, whose step 2 was saved and not durable"
right "the first allocation went on"
