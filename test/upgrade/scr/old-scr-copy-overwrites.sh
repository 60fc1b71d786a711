#!/bin/bash
# A program that opens its restart files by itself keeps them in ../restart, outside its prefix. Under release 0.3.0, the user copies the job
# and its store at step 3. After the upgrade the first job goes on to step 8, and then the copy is run. OLD is release 0.3, installed.
# Wrong: the copy puts step 3 at the first job's paths, and that job's next run reads it in place of step 8.
# Right: the first job reads step 8. With CONTROL=1 this release writes step 3.
. "$(dirname "$0")/../../lib/lib.sh" connector
use() { P=$1 K=$1/bin/kedge; build scr_steps.c; }
up() { cluster up --nodes 2 --racks 2; }
must() { job "$@" || no_setup "the job failed: $*"; }
state=../restart/state
if control; then use "$PREFIX"; else use "${OLD:?}"; fi
mkdir -p first/work; cd first/work
up; SCR_CACHE_BYPASS=0 must checkpoint step3 $state quit; on "$K" drain --wait; cluster down
mkdir -m 700 "$T/k2" && cp -a "$T/k/store" "$T/k2/" && cp -a "$T/run/first" "$T/run/copy" || no_setup "the copy"
use "$PREFIX"
up; must open $state checkpoint step8 $state
cd "$T/run/copy/work"; C=$T/k2
up; job open $state
cd "$T/run/first/work"; C=$T/k
job open $state | tee "$T/said"
got=$(awk '/^rank . read/ { print $4 }' "$T/said" | xargs)
[ "$got" = "step8 step8" ] && right "the first job read its own checkpoint"
wrong "the first job saved step8, and read: $got"
