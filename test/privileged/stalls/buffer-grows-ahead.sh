#!/bin/bash
# A rank in C refines its mesh from 300 to 1,100 MiB before a plain call. Buffers are on small pages, memory is plentiful, and there is no fault.
# Wrong: the buffer grows by just that, so a model that goes on refining has every call skipped for new pages.
# Right (snapshots.md): the buffer doubles before the next call, and the rank maps it all. With CONTROL=1 the check is for the state's size.
# Runs alone, since on a busy machine the agent may not answer the call in time.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KEDGE_SNAPSHOT=copy UNTOUCHED=1 GOMAXPROCS=4
build resizer.c rank
as=(python3 -S -c 'import ctypes, os, sys; PR_SET_THP_DISABLE = 41; ctypes.CDLL(None).prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0); os.execv(sys.argv[1], sys.argv[1:])')
agent n0 r0 A --heartbeat 2s; agent n1 r1 A --heartbeat 2s; up 2
KEDGE_STORE=$S KEDGE_RANK=0 KEDGE_SIZE=1 KEDGE_RUN=a KEDGE_SOCKET=$T/n0.sock "${as[@]}" ./rank size300 required size1100 plain nap300000 >job 2>&1 &
rank=$!
within 120 grep -q 'step 2' job && ! grep -q 'the agent at' job || no_setup "$(cat job)"
mapped() { awk '/^RssShmem/ { print int($2 / 1024) }' "/proc/$rank/status"; }
has_mapped() { (($(mapped) >= $1)); }
want=2200; ! control || want=1100
within 90 has_mapped $want || wrong "the rank has only $(mapped) MiB of buffers mapped"
right "the rank has $(mapped) MiB of buffers mapped"
