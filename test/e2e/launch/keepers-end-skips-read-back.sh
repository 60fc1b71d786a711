#!/bin/bash
# Diskless keepers drain a pin, and the store keeps one wrong byte of it.
# Wrong: they end with 0, and with them the only good copies. The pin was never read back, and is lost.
# Right (diskless.md; promise 13): the file is written again before they end. With CONTROL=1 the store keeps every byte.
# Takes about 15 s.
. "$(dirname "$0")/../../lib/lib.sh" keeper-job
large a --agent '--diskless --drain-rate=10B/s'
save_up_to a 2
id=$(id_of 2)
op pin "$id" >said 2>&1 || no_setup "$(cat said)"
keepers k --take-over --agent '--diskless --drain-rate=600KB/s'
ends a 75
# Their `kedge run` stands still until the file is damaged, which is well within the time that its agents give it.
kill -STOP "${k:?}"
is_durable() { [[ " $(steps durable --store-only) " == *" 2 "* ]]; }
within 25 is_durable || no_setup "$(logs; op status)"
file=$(find "$S/checkpoints/$id"-* -name '*.bundle' | head -n 1)
control || printf 'rot!' | dd of="$file" bs=1 seek=100 conv=notrunc status=none
kill -CONT "$k"
ends k 0
op verify --store-only "$id" >said 2>&1 || wrong "the pin is damaged: $(cat said; logs)"
right "the pin is whole"
