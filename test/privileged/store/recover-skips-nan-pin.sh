#!/bin/bash
# Passing NaNs make Kedge pin step 60, and the store is backed up. The operator pins step 60 too. The backup is put back, and `kedge recover` is run.
# Wrong: recover passes step 60 by, as it is pinned already. That pin is still Kedge's own, so the next NaN releases it, and step 60 is deleted.
# Right: every checkpoint that recover covered stays until the operator unpins it.
# With CONTROL=1 the backup is taken after the operator's pin.
. "$(dirname "$0")/../../lib/lib.sh" agents
build "$ROOT/test/privileged/copies/masks.c"
start() { for n in 0 1; do agent n$n r$n "$1" --nodes 2 --restore-wait 5s; done; up 2; }
start one
as_rank 0 1 first ./model 20 30:1 40 50:0,1 60 70:0,0,1 80 && op drain --wait || no_setup "the first run"
holds list "any(c['step'] == 60 and c['pinned'] for c in j)" || no_setup "step 60 is not pinned"
id=$(id_of 60)
stop n0 n1
control || cp -a "$S" backup
op pin "$id" || no_setup "no pin"
! control || cp -a "$S" backup
rm -r "$S"; cp -a backup "$S"
op recover || no_setup "recover fails"
start two
as_rank 0 1 second ./model 90 100:0,0,0,1 110 120 130 || no_setup "the second run"
op list
holds list "any(c['step'] == 60 and c['pinned'] for c in j)" || wrong "recover said that all is pinned, and nobody unpinned step 60, but it is gone: the store has $(steps durable)"
right "step 60 is still pinned"
