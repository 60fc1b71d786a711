#!/bin/bash
# A job restores on new nodes, which have lost their mount of the store.
# Wrong: the status says only that nothing becomes durable, while the job stands still.
# Right: it says that the run has yet to restore.
# With CONTROL=1 the mount is lost after the restore, and it must not say so.
. "$(dirname "$0")/../../lib/lib.sh" agents
printf '#!/bin/bash\nexec unshare --mount %q "$@"\n' "$K" >apart; chmod +x apart
for n in 0 1; do agent n$n r$n A --nodes 2; done; up 2
play first "n0 n1" 10 durable || no_setup "$(cat first)"
stop n0 n1; rm -r n0 n1
for n in 0 1; do K=$T/apart agent n$n r$n B --nodes 2 --restore-wait 30s; done; up 2
op list || no_setup "no list"
restore() { launch second "n0 n1" "await$T/end"; }
! control || { restore; await holds status "j['run']['restored_id']"; }
for n in n0 n1; do nsenter -t "${pid[$n]}" -m mount -t tmpfs none "$S" || no_setup "no mount"; done
control || restore
await holds status "j['store_error'] and j['run']['connected'] == 2"
ask status "j['summary']['problems']" >said
[ "$(grep -c 'yet to restore' said)" = "$(control && echo 0 || echo 1)" ] || wrong "$(cat said)"
right "the status tells whether the restore is held up"
