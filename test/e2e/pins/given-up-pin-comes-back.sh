#!/bin/bash
# A pin is skipped while the store is away, and the operator later gives it up with `kedge unpin --missed`. The job takes 135 more
# pins, while a slow store still lacks a pin from that outage.
# Wrong: the pin that was given up is listed as missed again, so `kedge run` would not exit with 0.
# Right (promise 13): it is listed "until the step is pinned after all, or you give it up with `kedge unpin --missed`".
# With CONTROL=1 only 20 pins follow.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=64
start() { for n in 0 1 2; do agent n$n rack$n A --nodes 3 --drain-rate 1KB/s; done; up 3; }
start
play first "n0 n1" 1 || no_setup "no first save"
mv "$S" "$S.away"
# The ranks disagree on the step of one call, which is therefore skipped.
as_rank 1 2 outage "$T/rank" w3 p4 >other &
as_rank 0 2 outage "$T/rank" w2 p4 >outage && wait $! || no_setup "no save in the outage: $(cat outage other)"
mv "$S.away" "$S"
await holds status "j['missed_pins']"
op unpin --missed >/dev/null && holds status "not j['missed_pins']" || no_setup "the pin was not given up"
last=139; ! control || last=24
play more "n0 n1" $(seq -f p%g 5 $last) || no_setup "the pins were not saved"
missed=$(ask status "[m['step'] for m in j['missed_pins']]") || no_setup "no status"
[ "$missed" = "[]" ] || wrong "the pins of steps $missed are listed as missed again"
stop n0 n1 n2; start
play next "n0 n1" +1 || no_setup "$(cat next)"
holds status "not j['missed_pins']" || wrong "it is listed as missed again after a restart of the agents"
right "the pin stays given up"
