#!/bin/bash
# Five racks of four nodes, of which four are spares. The leader's rack loses its uplink for under two seconds, at first the spares' rack.
# The link returns just as the leader gives up its sessions, and before the voters have elected another. That is tried up to eight times.
# Wrong: the leader commits that every other node is down. `kedge run` ends the job, and gives healthy nodes' ranks to the rack that flapped.
# Right (faults.md: it is what "comes and goes" that is replaced): no node of another rack loses its rank.
# With CONTROL=1 a rack without the lead loses its uplink.
# Takes about 70 s.
. "$(dirname "$0")/../../lib/lib.sh" own-network local
need racks
job_on 4,4,4,4,4 4
working_outside() { ask status "*[n['hello']['name'] for n in j['nodes'] if n['up'] and n['connected'] and n['hello']['domain'] != 'rack$1'], sep='\n'"; }
# Heartbeats go on the whole second.
at_millisecond() { sleep "0.$(printf %03d $(((1000 + $1 - 10#$(date +%3N)) % 1000)))"; }
for back in 200 280 120 350 240 160 310 50; do
  within 60 leaders_rack >home || no_setup "no leader"
  rack=$(cat home); ! control || rack=$(((rack + 1) % 5))
  working_outside "$rack" >before
  at_millisecond 700; isolate "$rack"; sleep 1.3; at_millisecond "$back"; mend
  saves 15 60 || wrong "nothing is saved any more"
  within 60 working_outside "$rack" >after
  ! grep -vxFf after before >evicted || { tell; wrong "rack$rack flapped, and these lost their ranks: $(xargs <evicted)"; }
done
right "no healthy node was replaced"
