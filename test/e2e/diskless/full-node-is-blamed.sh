#!/bin/bash
# One diskless node has no room for a call while it holds its copy of a checkpoint in the drain. The others have room.
# Wrong: the skips count against that node, so `kedge run` would relaunch the job to replace it.
# Right: no node is called late.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=8192 OPTIONAL=1
flags=(--diskless --keep 1 --nodes 2 --drain-rate 10kB/s)
agent a r0 A "${flags[@]}" --memory 35MiB; agent b r1 A "${flags[@]}" --memory 100MiB; up 2
launch out "a b" r1 r2 t3 sleep1 t4 sleep1 t5 sleep1 t6 "touch$T/called" "await$T/never"
await test -e called
await holds status "sum(j['totals']['skips'].values()) >= 3"
holds status "not any(n.get('late') for n in j['nodes'])" || wrong "$(ask status "[n.get('late') for n in j['nodes']]") checkpoints were held against the nodes"
right "nobody is blamed"
