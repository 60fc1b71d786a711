#!/bin/bash
# A job runs for longer than the site keeps files, so the purge takes an early pin's. It also empties a file of the newest checkpoint.
# Wrong: the pin is listed as durable, under status OK, until the last drain. Some sites keep purged files for a few days, so an early word would save it.
# Right (promises 2 and 8): within a minute, `kedge status` and `kedge list` say that the pin is not whole, and the nodes have mended the newest.
# Once the site has brought the files back, `kedge verify` finds the pin again.
# CONTROL=1 has no purge.
# Takes about 40 s.
. "$(dirname "$0")/../../lib/lib.sh" agents
for n in a b; do agent $n $n A --nodes 2; done; up 2
launch out "a b" p2 durable 4 durable 6 durable 8 durable "touch$T/ready" "await$T/end"
await test -e ready
pin=$(id_of 2) newest=$(find "$S"/checkpoints/"$(id_of 8)"-* -name '*.bundle' | head -1)
control && { [ "$(steps durable)" = "2 6 8" ]; exit; }
cp -a "$S"/checkpoints/"$pin"-* grace
find "$S"/checkpoints/"$pin"-* -type f -delete; : >"$newest"
honest() { test -s "$newest" && [ "$(steps durable)" = "6 8" ] && ! op status | grep -q ^OK; }
within 60 honest; told=$?
op status | head -3; op list
[ $told = 0 ] || wrong "a minute after the purge, the pin is still called durable, or the newest checkpoint is not mended"
op verify --store-only "$(id_of 8)" || wrong "the mended checkpoint is not whole"
cp -a grace/. "$S"/checkpoints/"$pin"-*
op verify; [ "$(steps durable)" = "2 6 8" ] || wrong "the pin is not durable with its files back"
