#!/bin/bash
# The leader's rack, which is usually the spares', loses a tenth of its packets, for good.
# Wrong: the leader keeps the lead until Raft happens to depose it, and the saves crawl until then.
# Right (faults.md): the rack is called sick, the lead goes to another, and the job saves on.
# With CONTROL=1 the rack loses all of its packets.
. "$(dirname "$0")/../../lib/lib.sh" own-network lossy
within 120 ask status "int(j['leader'][4:]) // 2" >home || no_setup "no leader"
rack=$(cat home)
if control; then lose "$rack" 100; else lose "$rack" 10; fi
shunned="all(n.get('sick') or not n['up'] for n in j['nodes'] if n['hello']['domain'] == 'rack$rack')"
within 120 holds status "int(j['leader'][4:]) // 2 != $rack and $shunned" || wrong "rack$rack keeps its roles: $(op status)"
saves_on || wrong "nothing more is saved: $(tail -5 log)"
right "the lead has left rack$rack"
