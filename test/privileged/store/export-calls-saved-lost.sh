#!/bin/bash
# A pin's files are purged from a slow store. Kedge notices, lists it as saved, and writes it again from the nodes. The operator exports it meanwhile.
# Wrong: the export does not wait for that drain. It exits with 7, which means lost, and advises a pin.
# Right (`export --help`): "a checkpoint that is only saved is drained first", and is exported.
# CONTROL=1 waits for the drain before the export.
. "$(dirname "$0")/../../lib/lib.sh" agents
for n in 0 1; do agent n$n r$n first --nodes 2 --drain-rate 100kB/s; done
up 2
play first "n0 n1" p10 durable || no_setup "$(cat first)"
id=$(saved_id first 10)
find "$S/checkpoints" -name '*.bundle' -delete
await holds list "j[0]['state'] == 'saved'"
! control || op drain --wait
op list
op export "$id" exported 2>complaint; status=$?
op drain --wait || no_setup "the pin was lost after all"
[ $status = 0 ] || wrong "the export of a saved pin exits with $status: $(cat complaint)"
right "the pin was exported"
