#!/bin/bash
# A new VeloC job has a routed file and a memory region in each checkpoint, and a `persistent` directory. The allocation ends before the first
# checkpoint is saved, and the next has other nodes. Every rank has by then linked its file from `persistent`, so each later launch is offered that version, which has no regions, and fails.
# Right (promise 0): the next launch starts from the beginning, as the job has saved nothing. CONTROL=1: the checkpoint is saved first.
. "$(dirname "$0")/../../lib/lib.sh" local
build veloc_model.c
cluster up --nodes 4 --racks 4
mkdir run && cd run || exit 2
echo "persistent = $PWD/persistent" >cfg
export KEDGE_NODES=node0,node1
ranks 2 "$T/model" cfg 1 both gate=gate hold=held >../first 2>&1 & job=$!
await test -e gate.reached.0 -a -e gate.reached.1
control || cluster freeze store # a job's first save waits for the store
touch gate
await test -e held.0 -a -e held.1 -a -L persistent/model-0-1.dat -a -L persistent/model-1-1.dat
durable() { on "$K" list | grep -q durable; }
control && await durable
cluster kill --wipe rack0 rack1 rack2 rack3; wait $job
control || cluster thaw store
cluster down
cluster up --nodes 4 --racks 4
for _ in 1 2; do ranks 2 "$T/model" cfg 2 both >../second 2>&1 && right "$(grep '^rank 0' ../second | xargs)"; done
grep '^kedge' ../second; on "$K" list
grep -q 'no regions' ../second || no_setup "$(cat ../second)"
wrong "the job has saved nothing, and cannot start"
