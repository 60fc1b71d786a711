#!/bin/bash
# Step 100 has all 1,000 cells of an array. While the store is down, the job resumes on a layout that by mistake has only 500, and saves.
# Kedge pins step 100, since nothing later has those cells, but only in the leader's memory. Then all agents restart, with their disks.
# The pin is gone, and two drains later step 100 is deleted, with the only copy of 500 cells.
# Right (layouts.md: a layout that leaves saved cells out pins the checkpoint; promise 8): step 100 stays, pinned.
# CONTROL=1: the store is back a moment before the agents restart.
. "$(dirname "$0")/../../lib/lib.sh" local
C=$T S=$T/store
build cells.c cells
job() { KEDGE_RUN=run$((++runs)) KEDGE_RANK=0 KEDGE_SIZE=1 timeout 110 $K local exec --dir $T -- $T/cells "$@" || no_setup; }
cluster up --nodes 4 --racks 4
job 1000 d100
$K local kill --dir $T store >/dev/null
job 500 200 300
[ -z "$CONTROL" ] || { $K local start --dir $T store >/dev/null; on kedge drain --wait; }
$K local kill --dir $T all >/dev/null; cluster start store all
job 500 d400 d500 d600; sleep 1
on kedge list
kept=$(on kedge list --json | python3 -c "import json,sys; print(sum(c['step'] == 100 and c['pinned'] and c['state'] == 'durable' for c in json.load(sys.stdin)))")
echo "step 100, the last with all cells, is $([ "$kept" = 1 ] && echo pinned || echo deleted)"
[ "$kept" = 1 ]
