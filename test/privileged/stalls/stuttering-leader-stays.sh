#!/bin/bash
# Racks of 2, 3 and 2 nodes, and 2 spares in a fourth, one of which leads. Its agent is stopped for 0.7 s at a time, too briefly for an election.
# Wrong: it keeps the lead, and each save takes seconds for as long as that lasts.
# Right (faults.md): the lead moves. With CONTROL=1 it is stopped for good.
. "$(dirname "$0")/../../lib/lib.sh" own-network local
need racks
job_on 2,3,2,2 2; await leader_is_idle
await ask status "j['leader']" && leader=$(ask status "j['leader']") && agent=$(pgrep -f "^$K agent .*--name $leader .*$T/|^$K agent .*$T/.*--name $leader ") || no_setup "no leader"
if control; then kill -STOP "$agent"; else while kill -STOP "$agent"; do sleep 0.7; kill -CONT "$agent"; sleep 0.05; done & fi
has_moved() { holds status "j['leader'] != '$leader'" || ! sleep 1; }
within 115 has_moved && saves 10 110 && right "the lead has left $leader"
tell
wrong "$leader still leads"
