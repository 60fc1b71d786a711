#!/bin/bash
# Agents serve the store. They stand still for 5 s, as during a change of leader, just as `kedge run --spares 1` starts with no hosts.
# Wrong: it gives up on them after a second, plans an agent of its own, and fails with "1 spares leave none of the 1 nodes".
# Right: the job runs on them. With CONTROL=1 they do not stand still.
. "$(dirname "$0")/../../lib/lib.sh" local
build_rank
cluster up --rack-sizes 2,1 --plain-store
agents=$(pgrep -f "^$K agent .*$T/") || no_setup "no agents"
control || { kill -STOP $agents; { sleep 5; kill -CONT $agents; } & }
op run --spares 1 -- ./rank 1 || wrong "the job did not run"
right "the job ran on the agents"
