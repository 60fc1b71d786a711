#!/bin/bash
# A file of an older checkpoint, which no node holds, is purged, and `kedge verify` finds that. The operator looks at the dashboard
# then, with no agents, and in the next allocation.
# Wrong: the page says OK, and draws the checkpoint as durable. Later it does not show the loss at all.
# Right (K3): it shows the loss for as long as `kedge list` does.
# CONTROL=1 leaves the purge out.
. "$(dirname "$0")/../../lib/lib.sh" agents dashboard
start() { for n in 0 1; do agent n$n r$n "$1" --nodes 2 --keep-durable 4; done; up 2; }
start A
play first "n0 n1" 10 durable 20 durable 30 durable 40 durable && op clean || no_setup "$(cat first)"
id=$(saved_id first 10) lost=0
control || { rm "$S/checkpoints/$id"-*/00/*.bundle; lost=1; }
op verify
[ "$(steps lost | wc -w)" = $lost ] || no_setup "the purge is not seen"
dashboard
agrees() { load; [ "$(verdict | grep -c "^warning.*lost: $id")" = $lost ] || wrong "$1, $lost are lost, and the page says: $(verdict)"; }
agrees "after verify"
[ "$(marks)" = $((4 - lost)) ] || wrong "$(marks) checkpoints are drawn as durable"
logged() { [ "$(logged_as_lost | wc -w)" = $lost ]; }
await logged
stop n0 n1; agrees "with no agents"
start B; await measures 'kedge_up 1'; agrees "in the next allocation"
right "the page agrees with the list"
