#!/bin/bash
# A job with a set-up of 4 s is stopped and resumed. A rack falls silent during that set-up, and later another dies. Each time, it goes on with spares.
# Wrong: the status books a recovery as a change of allocation, or does not count its failure.
# Right: it books both as relaunches, and gives the node-hours of all twelve nodes. CONTROL=1 leaves out the faults.
. "$(dirname "$0")/../../lib/lib.sh" local
build counter.c
cluster up --nodes 12 --racks 6 --plain-store -- --restore-wait 3s
start() { EVERY=5 AGREE=$T "$K" run --dir "$T/k" --spares 4 -- sh -c 'sleep 4; until [ ! -e hold ]; do sleep 0.1; done; exec ./model 100000000' >log 2>&1 & run=$!; }
works() { await grep -q "launch $1:" log; await grep -q "starts at" log; await holds status "j['run']['id'].endswith('-$1') and j['run']['last_id'] and j['run']['connected']"; }
booked() { ask status "sum(l['ms'] for l in j['runtime']['losses'] if l['account'] in '$*')"; }
start; works 1; op halt || no_setup "no halt"; wait $run
touch hold; : >log; start; await grep -q 'launch 1:' log
failures=0
control || { cluster freeze rack1; await grep -q "launch $((++failures + 1)):" log; }
rm hold; works $((failures + 1))
control || { cluster kill "$(ask status "max((n for n in j['nodes'] if n['connected']), key=lambda n: n['voter'])['hello']['domain']")"; works $((++failures + 1)); }
op status
(($(booked relaunches node_waits) >= 4000 * failures)) || wrong "a recovery is not booked as one: $(booked allocation_changes) ms are changes of allocation"
holds status "j['runtime']['failures'] == $failures" || wrong "the job has failed $failures times: $(cat log)"
control || holds status "j['runtime']['last_recovery_ms'] >= 4000" || wrong "the last recovery is not given"
control || holds status "[s['ms'] >= 3000 for s in j['runtime']['last_recovery'] if s['account'] == 'starting'] == [True]" || wrong "the set-up is not shown apart: $(ask status "j['runtime']")"
holds status "(r := j['runtime'])['node_hours'] * 3.6e6 >= 12 * (r['ms'] + 3000) and r['work_node_hours'] < r['node_hours'] * 8 / 12" || wrong "the node-hours lack the spares"
right "each recovery is a relaunch"
