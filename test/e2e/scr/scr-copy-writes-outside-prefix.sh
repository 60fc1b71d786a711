#!/bin/bash
# A program that opens its restart files by itself keeps them in ../restart, outside its prefix. The user copies the job and its store at
# step 3, and the first job goes on to step 8. SCR_Init in the copy puts step 3 at the FIRST job's paths, which that job then reads as an edit.
# Right (promise 3): the first job keeps its files. CONTROL=1 keeps the files below the prefix.
. "$(dirname "$0")/../../lib/lib.sh" scr-steps
state=../restart/state; control && state=restart/state
mkdir -p first/work && cd first/work || exit 2
must checkpoint step3 $state
cluster down
mkdir -m 700 "$T/k2" && cp -a "$T/k/store" "$T/k2/" && cp -a "$T/run/first" "$T/run/copy" || exit 2
cluster up --nodes 2 --racks 2 --plain-store
must open $state checkpoint step8 $state
cluster down
cd "$T/run/copy/work" || exit 2
"$K" local up --dir "$T/k2" --nodes 2 --racks 2 --plain-store >/dev/null || no_setup "the copy's cluster did not start"
timeout -k 5 110 mpirun -n 2 "$K" local exec --dir "$T/k2" -- "$T/model" open $state
first=$(cat "$T/run/first/work/$state.0")
[ "$first" = step8 ] || wrong "the first job's file of step8 now holds $first"
right "the first job has its files"
