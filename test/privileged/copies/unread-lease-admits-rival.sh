#!/bin/bash
# Step 10 is durable, step 20 is saved, and the node that claimed the epoch has died. A second allocation is started by mistake, without
# --take-over. Its reads of the lease give EIO, as on a client that the file system has evicted. strace gives the error.
# Wrong: it takes the unread lease for one that stands still, and claims the store. The live job is ended.
# Right (chains.md): "Without --take-over, its agents refuse to start", or they wait.
# With CONTROL=1 it can read the lease.
. "$(dirname "$0")/../../lib/lib.sh" agents
packages strace
export KB=2048
for n in 0 1; do agent n$n r$n Z --nodes 2; done; up 2
play zero "n0 n1" 10 durable || no_setup "$(cat zero)"
stop n0 n1
for n in 2 0 1; do agent n$n r$n A --nodes 3 --drain-rate 10KB/s; await grep -q '"claimed":true' n2.log; done; up 3
launch first "n0 n1" 20 awaitgo 30
await said first "saved step 20"
await holds status "sum(bool(n.get('voter')) for n in j['nodes']) == 3"
stop n2; up 2
lease=$(ls -v "$S"/lease/[0-9]* | grep '/[0-9]*$' | tail -n 1)
control || as=(strace -D -f -o trace -P "$lease" -e 'trace=read,pread64' -e 'inject=read,pread64:error=EIO')
agent m0 r0 B --nodes 1
await grep -q '"claimed":true\|in use by allocation\|kedge recover' m0.log
cat m0.log
! grep -q '"claimed":true' m0.log || wrong "a second allocation took the store from a live job"
touch go; ended || wrong "the job does not go on: $(cat first)"
right "the job goes on"
