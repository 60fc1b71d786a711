#!/bin/bash
# `kedge halt` succeeds while the job is in a long step. Then three idle nodes, most of the voters, restart. The run outlives that, as it should.
# When it next asks, it is advised to go on, and so it never stops. (A job under `kedge run` is told again; one under mpirun or srun alone is not.)
# Right (run.md, `kedge halt --help`): the run is advised to stop.
# CONTROL=1: no node restarts.
. "$(dirname "$0")/../../lib/lib.sh" local
C=$T S=$T/store
build steps.c steps
wait_for() { for _ in $(seq 12000); do [ -e $1 ] && return; sleep 0.01; done; no_setup "$(cat $T/said)"; }
cluster up --nodes 8 --racks 8
KEDGE_RUN=one KEDGE_RANK=0 KEDGE_SIZE=1 timeout 100 $K local exec --dir $T -- $T/steps 100 durable sleep6 touch$T/ready await$T/go advise 200 saved advise >$T/said & job=$!
wait_for $T/ready
voters=$(on kedge status --json | python3 -c "
import json,sys; print(*[n['hello']['name'] for n in json.load(sys.stdin)['nodes'] if n['voter'] and n['hello']['name'] != 'node0'][:3])") || no_setup
on kedge halt || no_setup
sleep 1
[ -n "$CONTROL" ] || { $K local kill --dir $T $voters && $K local start --dir $T $voters; } >/dev/null || no_setup
sleep 8; touch $T/go; wait $job; job=; cat $T/said
echo "after kedge halt: $(grep advised $T/said | paste -sd,)"
grep -q "advised to stop" $T/said && ! grep -q "advised to go on" $T/said
