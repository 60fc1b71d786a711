#!/bin/bash
# The store log turns read-only, and `kedge reset --yes` times out. `kedge import`, with no --force, is then accepted, and hangs until it is ended.
# The allocation ends, the store is mended, and the next one starts on the same nodes.
# Wrong: the reset has not happened, since the pin is there, but the job resumes from the import's step 1, which was never reported saved.
# Right (promise 12): either the reset has happened as a whole, or the job resumes from its durable step 9000.
# CONTROL=1 leaves the reset out.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
for n in 0 1 2; do agent n$n r$n A --nodes 3; done; up 3
play first "n0 n1 n2" 1 durable || no_setup "$(cat first)"
op export start || no_setup "no export"
play second "n0 n1 n2" p5000 9000 durable || no_setup "$(cat second)"
op drain --wait || no_setup "no drain"
mount --bind -o ro "$S/log" "$S/log" || no_setup "no mount"
at_exit 'umount -l "$S/log"'
control || ! op reset --yes --timeout 5s || no_setup "the reset was stored"
op_limit=15 op import start; echo "kedge import gives $?"
stop n0 n1 n2
await umount "$S/log"
for n in 0 1 2; do agent n$n r$n B --nodes 3; done; up 3
play third "n0 n1 n2" || no_setup "$(cat third)"
op list
holds list "any(c['step'] == 5000 for c in j)" || right "the reset took effect as a whole"
[ "$(restored third)" = 9000 ] || wrong "the reset and the import failed, and the pin is still there, but the job resumed from step $(restored third), and not 9000"
right "the job resumed from step 9000"
