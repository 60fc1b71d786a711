#!/bin/bash
# One small commit record on one node's own disk gives an I/O error when it is read (here: a link to /proc/self/mem). Other nodes have the same record.
# Wrong: that node's agent exits at every start, so its good copies and its ranks are out of the job, and `kedge run` on those hosts cannot start.
# Right (promise 9): the agent skips that record, and the job restores step 20.
# With CONTROL=1 the same file holds wrong bytes instead.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { for i in 0 1 2; do agent n$i r$i $1 --nodes 3 --drain-rate 300KB/s; done; }
start A; up 3
play first "n0 n1 n2" 10 20 sleep0.5 || no_setup "the first run"
stop n0 n1 n2
file=$(find $T/n1 -name "*.record" | sort | tail -1) && [ -n "$file" ] || no_setup "no record: $(find $T/n1)"
if [ -n "$CONTROL" ]; then echo junk >$file; else ln -sf /proc/self/mem $file; fi
start B
within 120 are_up 3 && play second "n0 n1 n2" || tail -1 $T/n1.log | cut -c1-300
echo "the next allocation, on the same nodes, restored step '$(restored second 2>/dev/null)'"
[ "$(restored second 2>/dev/null)" = 20 ] || exit 1
