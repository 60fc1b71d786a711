#!/bin/bash
# The job takes 140 pins while the store is away. The store returns and begins to drain them, slowly, and the job is launched again.
# Wrong: the leader writes about a hundred entries of the store log a second, without end, and the restore gets no answer. The status is OK.
# Right (promise 4): "A restore takes the newest checkpoint that is whole and can be reached within --restore-wait."
# With CONTROL=1 the store is never away.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=64
for n in 0 1 2; do agent n$n rack$n A --nodes 3 --drain-rate 2KB/s; done
up 3
play first "n0 n1" 1 || no_setup "no first save"
control || mv "$S" "$S.away"
play pins "n0 n1" $(seq -f p%g 2 141) 142 || no_setup "the pins were not saved"
control || mv "$S.away" "$S"
entries() { local all=("$S"/log/*[0-9]); echo $((10#${all[-1]##*/})); }
# Only a new pin needs an entry, and only the newest checkpoint is sure to be there still.
op pin "$(saved_id pins 142)" --timeout 100s >/dev/null || no_setup "the store log takes no entry"
before=$(entries)
launch again "n0 n1" +1
is_decided() { said again "saved step 143" || (($(entries) > before + 500)); }
within 100 is_decided
said again "saved step 143" || wrong "the job has not gone on (restored: '$(restored again)'), and the store log has $(($(entries) - before)) more entries; $(op status | head -n 1)"
right "the job went on from step $(restored again)"
