#!/bin/bash
# The store's rule keeps every 10 steps. A purge takes the files of the three oldest of those, and the leader knows of it.
# Wrong: the status's level is OK, with no problem listed, so a monitor that goes by the level never hears that the purge has begun.
# Right: the level is WARNING, as it is when one of them was pinned.
# With CONTROL=1 one of the three is pinned.
. "$(dirname "$0")/../../lib/lib.sh" agents
agent n0 r0 one --keep-durable 2,10steps:9; agent n1 r1 one --keep-durable 2,10steps:9; up 2
first=10; control && first=p10
play out "n0 n1" $first 20 30 40 50 60 && op clean || no_setup "$(cat out)"
for step in 10 20 30; do rm "$S"/checkpoints/"$(saved_id out $step)"-*/*/*.bundle; done
op verify >/dev/null
holds status "j['summary']['lost_checkpoints'] == 3" || no_setup "the purge is not seen"
op status
holds status "j['summary']['level'] == 'ok'" && wrong "three checkpoints that the rule keeps are lost, and the level is OK"
right "the level is $(ask status "j['summary']['level']")"
