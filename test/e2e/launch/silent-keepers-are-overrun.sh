#!/bin/bash
# Keepers on plain hosts have the only copies of a pin and of the last checkpoint. They stand still, as behind a switch that restarts,
# until the next `kedge run` has claimed the store. That has no flag, as keeper-job.md allows. With CONTROL=1 they do not stand still.
# Right (promises 4 and 16): it waits for them, and goes on from their checkpoint with the pin.
. "$(dirname "$0")/../../lib/lib.sh" keeper-job
large a; save_up_to a 1; kill -USR1 "$a"; ends a 75 # step 2 is durable
large a "${no_drain[@]}"; save_up_to a 4
op pin "$(id_of 4)" || no_setup "no pin"
keepers k "${no_drain[@]}" --take-over
ends a 75; rm -r "$T"/hosts/a?

agents=$(pgrep -f "^$K agent .*--store $S .*--keeper") || no_setup "no keepers"
control || kill -STOP $agents
epoch=$(last_epoch)
large c
await is_claimed_after "$epoch"
kill -CONT $agents
says c 'from step'
said c 'from step 5' || wrong "the job went on without the keepers' checkpoint: $(logs)"
touch finish; ends c 0; ends k 0
[[ $(steps durable) == *4* ]] || wrong "the pin is not durable: $(op list)"
right "the job went on from the keepers' checkpoint"
