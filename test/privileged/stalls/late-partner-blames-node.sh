#!/bin/bash
# Six diskless nodes have a rank each. The first comes 7 s late to each call.
# Wrong: the copy that it takes waits for its own snapshot, so the sender is called sick too, and would need a second spare.
# Right (faults.md: it is what "holds up checkpoints" that is sick): no other node is.
# With CONTROL=1 no rank is late.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=8192
for i in {0..5}; do agent n$i r$i A --nodes 6 --diskless --keep 1 --memory 130MiB; done; up 6
for i in {0..5}; do
  nap=sleep0; control || ((i > 0)) || nap=sleep7
  as_rank $i 6 run ./rank 1 $nap 2 $nap 3 $nap 4 $nap 5 >>job &
  job+=($!)
done
ended || no_setup "$(tail -n 3 job)"
within 60 op events >events || no_setup "no events"
! grep -o 'n[1-5] held up[^"]*' events || wrong "a node that only waited for its partner was called sick"
right "no other node was called sick"
