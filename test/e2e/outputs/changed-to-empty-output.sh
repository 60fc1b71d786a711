#!/bin/bash
# A model has always left its output's name alone. It is changed to empty that name as it starts, and is resumed without `kedge run`:
# once after a clean end under `kedge run`, and once after a crash.
# Wrong: the saved rows are gone. Right: the file is that of an unbroken run. With CONTROL=1 the model is not changed.
. "$(dirname "$0")/../../lib/lib.sh" local statistics
build statistics.c
cluster up --nodes 2 --racks 2
export HOW=path
changed=emptied; control && changed=path
by_hand() { on env KEDGE_RANK=0 KEDGE_SIZE=1 KEDGE_LAUNCH=1 KEDGE_RUN=run$((++runs)) ../model "$@"; }

mkdir job; cd job
"$K" run --dir "$T/k" --ranks 1 -- ../model 10 || no_setup "status $?"
cp -a . ../crashed
HOW=$changed by_hand 15 || wrong "status $? after a clean end"
has_rows 15 stats.0000

cd ../crashed
op rollback --step 10 || no_setup "no rollback"
by_hand 30 22
HOW=$changed by_hand 30 || wrong "status $? after a crash"
has_rows 30 stats.0000
right "the file is that of an unbroken run"
