#!/bin/bash
# The newest checkpoint is only saved, a node is lost with its disk, and the copy that is left has a bad sector. A direct read
# of that gives ENODATA on Linux, which Kedge does not count as damage. So the checkpoint is never listed as lost, every
# restore chooses it again and fails, and the whole durable one before it is never taken.
# Right (promise 4): KEDGE_ELOST, and then a restore of the checkpoint before.
# strace gives the error to reads of those files. Needs: strace gcc e2fsprogs. CONTROL=1 makes the error EIO.
. "$(dirname "$0")/../../lib/lib.sh" agents
at_exit 'chattr -i $S/checkpoints'
build counter.c counter
both() { as_rank 0 2 $1 timeout 110 ./counter $2 >>out & a=$!; as_rank 1 2 $1 timeout 110 ./counter $2 >>out & wait $a $!; }
start() { agent n0 r0 a --dir $T/disk0 --memory 256MiB --nodes 2 --restore-wait 3s; first=$!; agent n1 r1 a --dir $T/disk1 --memory 256MiB --nodes 2 --restore-wait 3s; second=$!; within 120 are_up 2 || no_setup "no cluster"; }
start; both one 5
$K drain --wait --store $S >/dev/null 2>&1 || no_setup "no checkpoint"
ls $T/disk0/store-*/bundles/*.bundle >older
chattr +i $S/checkpoints || no_setup "chattr" # holds the next drain back
both two 10; sleep 1
$K list --store $S | grep -qE ' 10 +saved' || no_setup "step 10 is not merely saved"
{ kill -9 $first $second; wait $first $second; } 2>/dev/null; rm -r disk1
files=$(ls $T/disk0/store-*/bundles/*.bundle | grep -vFf older | sed 's/^/-P /'); error=ENODATA; [ -z "$CONTROL" ] || error=EIO
agent n0 r0 a --dir $T/disk0 --memory 256MiB --nodes 2 --restore-wait 3s; first=$!
rejoined() { [ "$(grep -o 'joining epoch.*"epoch":[0-9]*' n0.log | sort -u | wc -l)" -ge 2 ]; }
within 120 rejoined || no_setup "n0 did not return"
strace -f -qq -o trace -p $first $files -e trace=pread64 -e inject=pread64:error=$error &
await is_traced $first; agent n1 r1 a --dir $T/disk1 --memory 256MiB --nodes 2 --restore-wait 3s; within 120 are_up 2 || no_setup "no second cluster"
: >out
for try in 1 2 3; do grep -q 'counter starts' out || both try$try 0; done
cut -c1-300 out; $K list --store $S | cut -c1-150
grep -q INJECTED trace || no_setup "the files were not read"
grep -q 'counter starts at step 5' out && right "with $error, the job resumed from step 5"
grep -q 'counter starts' out && no_setup "the bad copies were read after all"
wrong "with $error, three launches failed to restore, though step 5 is durable"
