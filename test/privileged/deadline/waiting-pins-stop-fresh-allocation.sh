#!/bin/bash
# A slow store leaves 14 pins waiting on the nodes' disks, and the power is cut. The job is run again on the same nodes, with a healthy store and 12 hours to go.
# Wrong: `kedge run` stops before its first launch, since "the deadline is in 12h, with 14 pins to drain first". The drains would take half a minute.
# It exits with 75, and says that the job needs a longer allocation.
# Right (launching.md: Kedge allows "1.5 times the measured drain" for each): the job runs, and finishes.
# With CONTROL=1 only two of the checkpoints are pins.
. "$(dirname "$0")/../../lib/lib.sh" agents
for n in h1 h2; do agent $n rack-$n first --nodes 2 --drain-rate 1KB/s; done; up 2
calls=(p{1..14}); control && calls=({1..12} p13 p14)
play first "h1 h2" "${calls[@]}" || no_setup "$(cat first)"
stop h1 h2
cat >shell <<END
KEDGE_AGENT_DIR=$T/\$1 KEDGE_AGENT_SOCKET=$T/\$1.sock KEDGE_AGENT_DOMAIN=rack-\$1 exec sh -c "\$2"
END
op_limit=200
op run --deadline 12h --hosts h1,h2 --shell "bash $T/shell" --agent "--listen 127.0.0.1:0 --drain-rate 500KB/s" -- ./rank 15 16 >second 2>&1; status=$?
cut -c1-200 second
[ $status = 0 ] || wrong "status $status: $(grep -o 'stopping: .*' second)"
right "the job has finished"
