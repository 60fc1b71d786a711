#!/bin/bash
# A durable checkpoint's file in the store has a bad sector, so that reads of it give EIO. Both nodes still have good copies.
# Wrong: `kedge verify` says that the file could not be read, and leaves it. It is the only copy once the nodes have gone.
# Right (operate.md): the file is written again from the nodes, as one with wrong bytes is.
# strace gives the error to reads of that file. CONTROL=1: the file has wrong bytes instead.
. "$(dirname "$0")/../../lib/lib.sh" agents
agent n0 r0 A --restore-wait 10s; agent n1 r1 A --restore-wait 10s; up 2
play first n0 1 durable || no_setup "the first run: $(cat "$T/first")"
file=$(find "$S" -name '*.bundle'); [ -f "$file" ] || no_setup "no file in the store"
ln "$file" "$T/bad" || no_setup "ln"
if [ -n "$CONTROL" ]; then
    dd if=/dev/zero of="$file" bs=4096 seek=8 count=1 conv=notrunc status=none
else
    for n in n0 n1; do
        strace -f -o "$T/$n.trace" -p "${pid[$n]}" -P "$file" -e trace=read,pread64 -e inject=read,pread64:error=EIO 2>"$T/$n.strace" &
        within 120 grep -qs attached "$T/$n.strace" || no_setup "strace"
    done
fi
op verify --timeout 110s
[ -n "$CONTROL" ] || grep -q INJECTED "$T"/n?.trace || no_setup "the file was not read"
replaced() { [ -f "$file" ] && ! [ "$file" -ef "$T/bad" ]; }
within 60 replaced && exit 0
op list
wrong "the store's file was not written again"
