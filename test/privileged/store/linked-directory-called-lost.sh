#!/bin/bash
# To free room, the directory of the newest checkpoint, step 20, is moved to another file system, with a link left in its place. It reads as before.
# The operator runs `kedge recover`, and the job goes on with other nodes.
# Wrong: `recover` calls step 20 lost, and the job resumes from step 10, behind its newest durable checkpoint, whose files are all there.
# Right (promise 11): the job resumes from step 20, or is refused.
# CONTROL=1 leaves `kedge recover` out.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { agent "$1"0 r0 "$2" --nodes 2 --restore-wait 3s; agent "$1"1 r1 "$2" --nodes 2 --restore-wait 3s; up 2; }
start n A
play first "n0 n1" 10 durable 20 durable || no_setup "$(cat first)"
stop n0 n1
dir=$(echo "$S"/checkpoints/"$(saved_id first 20)"-*)
mv "$dir" moved && ln -s "$T/moved" "$dir" || no_setup "no link"
op verify || right "a link is refused from the start"
control || op recover || right "recover refuses"
lost=$(steps lost)
start m B
play second "m0 m1"; cat second
[ "$(restored second)" != 10 ] || wrong "recover called the whole step 20 lost, and the job resumed from step 10"
[ -z "$lost" ] || wrong "recover called step $lost lost, which verify had just read whole"
right "$(grep -m1 '^rank 0' second)"
