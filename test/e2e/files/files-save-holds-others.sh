#!/bin/bash
# Two ranks run `kedge files save`. One file of rank 1 cannot be read (an I/O error, injected with strace), so that rank fails at once.
# Wrong: it leaves without kedge_skip, and rank 0 waits for the attempt's deadline, here an hour, and is then told only that time ran out.
# Right (the command does so for a directory that it cannot list): rank 0 fails, and is told why.
# With CONTROL=1, rank 1's directory is empty instead.
. "$(dirname "$0")/../../lib/lib.sh" connector
packages strace
cluster up --nodes 2 --racks 2 -- --attempt-deadline 1h; mkdir r0 r1; echo a >r0/state; [ -n "$CONTROL" ] || echo b >r1/state
rank() { KEDGE_RUN=one KEDGE_RANK=$1 KEDGE_SIZE=2 timeout 110 $K local exec --dir $C -- "${@:2}" $K files save --after 0 r%d; }
rank 0 >said 2>&1 & zero=$!
rank 1 strace -f -o /dev/null -P $PWD/r1/state -e trace=read,pread64,copy_file_range,sendfile,splice -e inject=read,pread64,copy_file_range,sendfile,splice:error=EIO && no_setup "rank 1 did not fail"
wait $zero; rc=$?
[ $rc != 0 -a $rc -lt 124 ] && grep 'rank 1 .* cannot be saved' said || wrong "rank 0 ended with $rc, and was not told of rank 1: $(cat said)"
