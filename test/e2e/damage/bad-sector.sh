#!/bin/bash
# Linux gives a direct read of a bad sector ENODATA ("critical medium error"), and keeps EIO for reads through the page
# cache. Kedge reads its nodes' disks directly, but counts only EIO as damage. So a copy with a bad sector is never
# replaced, by a restore or by `kedge verify`, and goes on counting as one of the checkpoint's two.
# Right: the copy is reported as damaged, and mended from the other node.
# strace gives the error to reads of that one file. Needs: strace gcc. CONTROL=1 makes the error EIO.
. "$(dirname "$0")/../../lib/lib.sh" agents
build counter.c counter
agent n0 r0 a --dir $T/disk0 --memory 256MiB --nodes 2; first=$!; agent n1 r1 a --dir $T/disk1 --memory 256MiB --nodes 2; second=$!
within 120 are_up 2 || no_setup "no cluster"
as_rank 0 2 one ./counter 5 >>out & a=$!
as_rank 1 2 one ./counter 5 >>out & wait $a $!
$K drain --wait --store $S >/dev/null 2>&1 || no_setup "no checkpoint"
sleep 1; { kill -9 $first $second; wait $first $second; } 2>/dev/null # so that the copies are only on the disks
agent n0 r0 a --dir $T/disk0 --memory 256MiB --nodes 2; first=$!; agent n1 r1 a --dir $T/disk1 --memory 256MiB --nodes 2
within 120 are_up 2 || no_setup "no second cluster"
file=$(ls $T/disk0/store-*/bundles/*.bundle | head -1); error=ENODATA; [ -z "$CONTROL" ] || error=EIO
copies() { ls $T/disk0/store-*/bundles/*.bundle 2>/dev/null | wc -l; }; had=$(copies)
strace -f -qq -o trace -p $first -P $file -e trace=pread64 -e inject=pread64:error=$error &
await is_traced $first
for try in 1 2; do timeout 110 $K verify --store $S 2>&1 | cut -c1-250; done
grep -q INJECTED trace || no_setup "the file was not read"
sleep 3; $K status --store $S | head -5 | cut -c1-200
if [ -e $file ]; then wrong "after two verifies, the copy that gives $error is still n0's copy, and damage was logged $(grep -c 'damaged copy' n0.log) times"; fi
[ $(copies) -ge $had ] || wrong "the copy that gave $error was dropped, and not mended"
echo "the copy that gave $error was replaced"
