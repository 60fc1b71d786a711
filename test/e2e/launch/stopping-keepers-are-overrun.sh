#!/bin/bash
# Diskless keepers have the only copies of a pin and of the last checkpoint, and are in their last drain. They stand still until
# the next `kedge run` has claimed the store. With CONTROL=1 they do not stand still.
# Right (promises 4 and 16): their `kedge run` keeps them until the job has gone on from their checkpoint, with the pin.
. "$(dirname "$0")/../../lib/lib.sh" keeper-job
large a "${no_drain[@]}"; save_up_to a 2
op pin "$(id_of 2)" || no_setup "no pin"
keepers k "${no_drain[@]}" --agent --diskless --take-over
ends a 75; rm -r "$T"/hosts/a?
kill -USR1 "$k"; says k 'draining checkpoint'

agents=$(pgrep -f "^$K agent .*--store $S .*--keeper") || no_setup "no keepers"
control || kill -STOP $agents
epoch=$(last_epoch)
large c
await is_claimed_after "$epoch"
has_seen() { said k 'has the job; these nodes stay' || is_over "$k"; }
control || await has_seen
kill -CONT $agents
has_begun() { said c 'from step' || is_over "$c"; }
within 100 has_begun && said c 'from step 3' || wrong "the job has not gone on from the keepers' checkpoint: $(logs)"
touch finish; ends c 0; ends k 0
[[ $(steps durable) == *2* ]] || wrong "the pin is not durable: $(op list)"
right "the job went on from the keepers' checkpoint"
