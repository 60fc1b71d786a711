#!/bin/bash
# The rule keeps every tenth step, and steps 20 and 30 wait for a slow store. The operator rolls back to step 10 by mistake, and undoes that
# with a rollback to step 40. The job descends from them again, and they are listed as owed. The store then goes away for a while.
# Wrong: they still count as passed over, so the nodes drop them for room.
# Right (promise 7): lack of room never costs a checkpoint that the rule names. Calls are skipped instead.
# With CONTROL=1 there are no rollbacks.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
export KB=8192 TRY=8
start() { for n in 0 1; do agent n$n r$n "$@" --nodes 2 --disk 72MiB --keep-durable 2,10steps:50; done; up 2; }
fail_drains() { mount --bind -o ro "$S/checkpoints" "$S/checkpoints" || no_setup "no mount"; }
at_exit 'umount -l "$S/checkpoints"'
start A
play first "n0 n1" 10 durable || no_setup "$(cat first)"
fail_drains
play second "n0 n1" 20 30 40 || no_setup "$(cat second)"
await holds list "not any(c.get('bundles_unsynced') for c in j)"
stop n0 n1; umount "$S/checkpoints"
start B --drain-rate 2MB/s
await holds list "j[-1]['state'] == 'durable'"
control || { op rollback --step 10 && op rollback "$(saved_id second 40)"; } || no_setup "no rollback"
stop n0 n1; fail_drains
start C
op list
[ "$(steps saved)" = "20 30" ] || no_setup "steps 20 and 30 do not both wait"
KEDGE_REQUIRED_TIMEOUT=8 launch third "n0 n1" 50 awaitgo r60 r70 r80 r90
await said third "saved step 50"
mv "$S" "$S.away"; touch go
ended; mv "$S.away" "$S"
grep '^rank 0' third
stop n0 n1; umount "$S/checkpoints"
start D
op drain --wait || no_setup "no drain"
op list
[[ $(steps durable) == "10 "*"20 30 "* ]] || wrong "the rule names steps 20 and 30, which were saved; after a drain that succeeded, the store has $(steps durable)"
right "the rule's checkpoints are durable"
