#!/bin/bash
# The rule keeps every tenth step. A byte of step 10 rots in the store while the nodes still have good copies, and the job goes on to its end.
# Wrong: the nodes drop their copies with no read-back, the month stays listed as durable, the status is 0, and the month cannot be read.
# Right (promise 2): it is written again first, as a pin is. With CONTROL=1 the month is pinned.
. "$(dirname "$0")/../../lib/lib.sh" agents
for n in 0 1 2; do agent n$n r$n A --nodes 3 --heartbeat 1s --keep-durable 2,10steps:50; done; up 3
timeout 100 "$K" run --store "$S" --ranks 2 -- ./rank $(control && echo p)10 durable awaitgo 11 durable 12 durable 13 durable awaitend 14 durable >log 2>&1 & running=$!
await grep -q 'rank 0 durable step 10' log
flip "$(find "$S/checkpoints/$(id_of 10)"-* -name '*.bundle' | head -n 1)" 100000
first=$(basename "$(find "$S/checkpoints/$(id_of 10)"-* -name '*.bundle' | head -n 1)")
has_left() { ! find "$T" -path "$S" -prune -o -name "${first%.bundle}*.bundle" -print | grep -q .; }
has_left && no_setup "the nodes have no copy"
touch go; await has_left; touch end
wait $running || wrong "status $?: $(tail -n 1 log)"
listed=$(steps durable)
op verify
op export --step 10 out 2>said && right "the month is whole"
wrong "status 0, and the steps $listed were listed as durable, but even after a verify: $(tail -n 1 said)"
