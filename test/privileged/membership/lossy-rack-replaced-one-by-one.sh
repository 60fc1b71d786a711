#!/bin/bash
# A working rack loses a tenth of its packets, for good. A healthy rack of spares stands by.
# Wrong: the job stays there, or `kedge run` replaces one node at each relaunch, often with another of that rack.
# Right (run.md): spares take the whole rack's ranks, and the job saves on.
# With CONTROL=1 the rack loses all of its packets.
. "$(dirname "$0")/../../lib/lib.sh" own-network lossy
if control; then lose 1 100; else lose 1 10; fi
within 120 holds status "sum(n['connected'] for n in j['nodes'] if n['up'] and n['hello']['domain'] != 'rack1') == 6" || wrong "the job stays on rack1: $(tail -5 log)"
saves_on || wrong "nothing more is saved: $(tail -5 log)"
(($(grep -c " launch [0-9]*: " log) <= 3)) || wrong "it took more than two relaunches: $(grep kedge log)"
right "$(grep kedge log)"
