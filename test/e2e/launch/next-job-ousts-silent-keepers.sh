#!/bin/bash
# Keepers on plain hosts have all that a job has saved, with a pin. Their leader dies with its disk, and the other keeper stands still.
# The next `kedge run` finds the leader's port closed, and so claims the store at once. With CONTROL=1 the keepers are well.
# Right (promises 1, 4 and 16): it waits for the other keeper, and goes on from that one's copies.
. "$(dirname "$0")/../../lib/lib.sh" keeper-job
large a "${no_drain[@]}"; save_up_to a 2
op pin "$(id_of 2)" || no_setup "no pin"
keepers k "${no_drain[@]}" --take-over
ends a 75; rm -r "$T"/hosts/a?

leader=$(ask status "j['leader']") epoch=$(last_epoch)
agents=$(pgrep -f "^$K agent .*--store $S .*--keeper") || no_setup "no keepers"
if ! control; then
  kill -STOP "$k" $agents
  for pid in $agents; do
    grep -qzx "KEDGE_AGENT_DOMAIN=$leader" "/proc/$pid/environ" && kill -9 "$pid" && rm -r "$T/hosts/$leader"
  done
  [ ! -e "$T/hosts/$leader" ] || no_setup "the leader was not found"
fi
large c
await is_claimed_after "$epoch"
kill -CONT "$k" $agents 2>/dev/null
has_begun() { said c 'from step' || is_over "$c"; }
within 100 has_begun && said c 'from step 3' || wrong "the job has not gone on from the keepers' checkpoint: $(logs)"
touch finish; ends c 0
[[ $(steps durable) == *2* ]] || wrong "the pin is not durable: $(op list)"
right "the job went on from the one keeper that was left"
