#!/bin/bash
# The store lags. The job pins step 30, and the operator unpins it. The store is backed up, and step 30 is pinned again.
# The allocation ends, the backup is put back, and the operator runs `kedge recover`.
# Wrong: the backup's unpin outweighs the nodes' word of the later pin, and step 30 is deleted in silence.
# Right (operate.md: it pins "the later work that the nodes bring"): step 30 stays.
# With CONTROL=1 there is no unpin.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { for n in 0 1; do agent n$n r$n "$@" --nodes 2 --restore-wait 5s; done; up 2; }
start zero; play zero "n0 n1" 10 durable || no_setup "$(cat zero)"
stop n0 n1
start one --drain-rate 1kB/s
play first "n0 n1" 20 p30 40 || no_setup "$(cat first)"
id=$(saved_id first 30)
control || op unpin "$id" || no_setup "no unpin"
kill -STOP "${pid[@]}"; cp -a "$S" backup; kill -CONT "${pid[@]}"
op pin "$id" || no_setup "no pin"
stop n0 n1
rm -r "$S"; mv backup "$S"
op recover || no_setup "recover fails"
start two
await holds list "any(c['step'] == 40 and c['state'] != 'lost' for c in j)"
play second "n0 n1" 60 durable 70 durable && op drain --wait || no_setup "$(cat second)"
[[ " $(steps durable) " == *" 30 "* ]] || wrong "the pinned step 30 was deleted; the store has steps $(steps durable)"
right "step 30 is kept"
