#!/bin/bash
# A VeloC program writes its state every 20 steps, and every 5 some regions for another program to read. It crashes after step 50.
# It restarts from state 40, and its version 45 of those regions is refused at every launch.
# Right: the job goes on, and needs no pin. With CONTROL=1 it writes a file in place of the regions.
. "$(dirname "$0")/../../lib/lib.sh" local
build veloc_calls.c
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
cluster up --nodes 2 --racks 2
how=save; control && how='write'
ranks 2 ./model "$how":probes:{5,10,15,20} save:state:20 "$how":probes:{25,30,35,40} save:state:40 "$how":probes:{45,50} crash >log 2>&1 || no_setup "$(cat log)"
ranks 2 ./model restart:state "$how":probes:{45,50,55} >log 2>&1
status=$?
grep ^kedge log
grep -q 'has not restarted from probes' log && wrong "the restarted run was refused"
[ $status = 0 ] || no_setup "status $status"
"$K" list --store "$T/k/store" | grep pinned && wrong "an ordinary crash left a pin"
right "the job went on"
