#!/bin/bash
# Only the store has a pin, and one byte of it has rotted. A `kedge verify` finds that while the store log cannot be written, and the leader then
# dies. The store is mended, and the agent starts again.
# Wrong: the damage is forgotten. The pin is listed as durable again, the status is OK, and `kedge drain --wait` gives 0.
# Right (promise 2): a checkpoint whose file was found damaged is no longer called durable.
# With CONTROL=1 the store is mended before the leader dies.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
node() { agent "$1" "r$1" A --nodes 2 --restore-wait 3s; }
node n0; node n1; up 2
play first "n0 n1" p10 20 30 durable && op clean || no_setup "$(cat first)"
id=$(saved_id first 10) leader=$(op status | sed -n '1s/.*leader //p')
flip "$S"/checkpoints/"$id"-*/00/*.bundle 100000
at_exit 'umount -l "$S/log"'
mount --bind -o ro "$S/log" "$S/log" || no_setup "no mount"
op verify --timeout 20s; [ $? = 7 ] || right "verify gives no verdict that the store lacks"
op list
! control || { await umount "$S/log"; await eval '[ "$(logged_as_lost)" = 10 ]'; }
stop "$leader"
control || await umount "$S/log"
node "$leader"; up 2
op list; op status | head -n 3
op drain --wait --timeout 30s; drained=$?
[[ " $(steps durable) " != *" 10 "* ]] || wrong "verify had found the pin damaged; it is listed as durable again, and drain --wait gives $drained"
right "the pin is still known to be damaged"
