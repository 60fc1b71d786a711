#!/bin/bash
# The agents outlive `kedge run`, which is killed while its model starts up.
# Wrong: the status stays OK for 15 minutes. Right: it is critical once the leader has missed `kedge run` for some seconds.
# CONTROL=1 leaves out the kill.
. "$(dirname "$0")/../../lib/lib.sh" local
cluster up --nodes 2 --racks 2
"$K" run --dir "$T/k" -- sleep 300 >log 2>&1 & run=$!
await holds status "j['notice']['state'] == 'running' and j['summary']['level'] == 'ok'"
control && right "a start-up is OK"
kill -9 $run
within 100 holds status "j['summary']['level'] == 'critical' and j['summary']['state'] == 'broken'" || wrong "$(op status)"
right "$(ask status "j['summary']['problems'][0]")"
