#!/bin/bash
# BeeGFS syncs no name. Here a name lasts once it is 3 s old. A backup is put back, `kedge recover` says that all is pinned, and the store's server loses power.
# Wrong: recover does not wait as the other commands do, so its entry goes. The job goes on with no pins, and deletes the checkpoint.
# Right (store.md: "each drain waits 35 s more, as does a command that changes the store"; promise 8): the pins stay.
# With CONTROL=1 the pin is made by `kedge pin`, before the same power cut.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank
run -- ../rank 10 durable 20 >log 2>&1 || no_setup "$(cat log)"
command=(recover); ! control || command=(pin "$(id_of 10)")
touch ../before
KEDGE_STORE_SETTLE=3s op "${command[@]}" || no_setup "the command fails"
find "$S/log" -type f -newer ../before -newerct '3 seconds ago' -print -delete
run -- ../rank 30 durable 40 durable 50 >log 2>&1 || no_setup "$(cat log)"
[[ $(steps durable) == "10 "* ]] || wrong "step 10, which recover listed as pinned, is gone; the store has steps $(steps durable)"
right "the pin is kept"
