#!/bin/bash
# A job runs on a bucket. Step 10 is durable, step 20 is saved, and the node that first led has died.
# The server answers reads of the lease, its most used key, with 503 SlowDown for
# a while. The leader's renewals all succeed. A second allocation is started by mistake, without --take-over.
# Wrong: it takes the unread lease for one that stands still, and claims the store. The live job is ended, and its saved step 20 is forgotten.
# Right (chains.md): "Without --take-over, its agents refuse to start", or they wait.
# With CONTROL=1 the server refuses nothing.
. "$(dirname "$0")/../../lib/lib.sh" agents ruled
export KB=2048 TRY=15 KEDGE_REQUIRED_TIMEOUT=15
for n in 0 1; do agent n$n r$n Z --nodes 2; done; up 2
play zero "n0 n1" 10 durable || no_setup "$(cat zero)"
stop n0 n1
for n in 2 0 1; do agent n$n r$n A --nodes 3 --drain-rate 10KB/s; await grep -q '"claimed":true' n2.log; done; up 3
launch first "n0 n1" 20 awaitgo r30; first=("${job[@]}")
await said first "saved step 20"
sleep 5; stop n2; up 2
control || rules 'busy 35 GET./bucket/job/lease/'
for n in 0 1; do agent m$n r$n B --nodes 2 --restore-wait 2s; done
sleep 37; rules
grep -c 'PUT.*lease' g.log; tail -n 4 [nm]?.log
if jobs -rp | grep -qx "${pid[m0]}"; then play second "m0 m1" r11; cat second; fi
job=("${first[@]}"); touch go; ended; cat first
said first "saved step 30" || wrong "a second allocation took the store from a live job, and restored step $(restored second), though 20 was saved"
right "the job goes on"
