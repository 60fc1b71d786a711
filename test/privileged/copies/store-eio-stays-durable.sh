#!/bin/bash
# Only the store has the newest checkpoint, and one of its files has a bad sector, so that every node's reads of it give EIO. strace gives the error.
# Wrong: after `kedge verify` and a failed restore, it is still listed as durable, the status is OK, and `kedge restore-plan` exits with 0.
# Right (promise 2): the status or the plan says that it cannot be read.
# With CONTROL=1 the file has wrong bytes instead.
. "$(dirname "$0")/../../lib/lib.sh" agents
packages strace
agent n0 r0 one --restore-wait 5s; agent n1 r1 one --restore-wait 5s; up 2
play first n0 10 durable 20 durable && op clean || no_setup "$(cat first)"
file=$(ls "$S"/checkpoints/"$(saved_id first 20)"-*/00/*.bundle)
if control; then flip "$file" 40000; else
  for n in n0 n1; do
    strace -f -o $n.trace -p "${pid[$n]}" -P "$file" -e trace=read,pread64 -e inject=read,pread64:error=EIO 2>/dev/null &
    await is_traced "${pid[$n]}"
  done
fi
op verify && no_setup "the file was read"
op list; op status | head -n 4
op restore-plan && holds status "j['summary']['level'] == 'ok'" || right "the operator is told"
KEDGE_REQUIRED_TIMEOUT=40 play second n0 && no_setup "the restore succeeds"
wrong "verify has failed, yet steps $(steps durable) are durable, the status is OK and the plan gives 0; the restore says: $(cat second)"
