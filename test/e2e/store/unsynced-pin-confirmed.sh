#!/bin/bash
# BeeGFS syncs no name. Here a name lasts once it is 3 s old. The store's server loses power just after `kedge pin` has succeeded.
# Wrong: the pin's log entries go, and retention deletes the checkpoint.
# Right (promise 8): a command succeeds only once its entry has lasted.
# CONTROL=1 has no power cut.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank
run -- ../rank 10 durable 20 >log 2>&1 || no_setup "$(cat log)"
touch ../before
KEDGE_STORE_SETTLE=3s op pin "$(id_of 10)" || no_setup "no pin"
control || find "$S/log" -type f -newer ../before -newerct '3 seconds ago' -print -delete
run -- ../rank 30 durable 40 durable 50 >log 2>&1 || no_setup "$(cat log)"
[[ $(steps durable) == "10 "* ]] || wrong "the pinned step 10 is gone; the store has steps $(steps durable)"
right "the pin is kept"
