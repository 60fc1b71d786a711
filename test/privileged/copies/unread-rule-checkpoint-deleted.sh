#!/bin/bash
# The rule keeps the first checkpoint of each of the last two hundreds of steps: 100 and 200. Step 150 is a pin. The directory of step 100 is
# unreadable while an allocation starts, as when one server of the file system is away. It is readable, and whole, a moment later.
# Wrong: the new leader takes the unread checkpoint for one of step 0, lets the pin stand for its period, and deletes it.
# Right (promises 8 and 11): a file that is missing today is not taken to be destroyed, so step 100 is still there. A drain meanwhile names it as lost.
# With CONTROL=1 the directory is there all the time.
. "$(dirname "$0")/../../lib/lib.sh" agents
as=(setpriv "--bounding-set=-dac_override,-dac_read_search")
start() { for n in 0 1; do agent n$n r$n "$1" --nodes 2 --keep-durable 2,100steps:2; done; up 2; }
start A
play first "n0 n1" 100 durable p150 durable 200 durable 210 durable 220 durable || no_setup "$(cat first)"
id=$(saved_id first 100); dir=$(echo "$S/checkpoints/$id"-*)
only_in_store() { ! has_record "$id" n0 n1; }
await only_in_store
op list
stop n0 n1
control || chmod 0 "$dir"
start B
op drain --wait 2>said; status=$?
[ $status = "$(control && echo 0 || echo 7)" ] && { control || grep -q "$id" said; } || wrong "the drain gave $status: $(cat said)"
chmod 700 "$dir"
op verify
play second "n0 n1" 230 durable || no_setup "$(cat second)"
op list
[[ " $(steps durable) " == *" 100 "* ]] && right "step 100 is kept"
within 60 test ! -e "$dir" && wrong "step 100, which the rule names, has been deleted from the store"
wrong "step 100, which the rule names, is no longer listed"
