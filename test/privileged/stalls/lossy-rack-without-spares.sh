#!/bin/bash
# Racks of 2, 3, 1 and 2 nodes, with 8 MB a rank and no spare. The first loses a third of its packets. The store is on another network, and is well.
# Wrong: that rack's copies move just enough never to be given up, so nothing is saved while that lasts.
# Right (promise 1): checkpoints are saved through the store. With CONTROL=1 no packet is lost.
# Takes about 60 s.
. "$(dirname "$0")/../../lib/lib.sh" own-network local
need racks
build_rank; : >log
cluster up --rack-sizes 2,3,1,2 --plain-store --binary "$T/racked" -- --attempt-deadline 30s
KB=8000 WAIT=1000 "$K" run --dir "$T/k" --spares 0 -- ./rank +1 awaitgo +2 awaitnever >log 2>&1 &
await has_saved 1
control || { lose 0 33; await grep -q 'rack0 loses packets' log; }
touch go
within 240 has_saved 2 && right "the checkpoint was saved"
tell
wrong "nothing has been saved for four minutes"
