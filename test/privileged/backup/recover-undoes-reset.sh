#!/bin/bash
# One old checkpoint's directory in the store is write-protected. The operator runs `kedge reset`, which cannot delete that one, and later `kedge recover`.
# Wrong: `recover` takes the directory for a backup that was put back, and undoes the reset. The new campaign resumes from the old one's step 10.
# Right (promises.md, 4): after a reset the job starts from the beginning.
# With CONTROL=1 nothing is write-protected.
. "$(dirname "$0")/../../lib/lib.sh" agents
chown nobody $T; as=(setpriv --reuid nobody --regid nogroup --clear-groups)
for i in 0 1; do agent n$i r$i A --nodes 2; done; up 2
play first n0 p10 durable 20 durable || no_setup "the first run"
[ -n "$CONTROL" ] || chmod -R a-w $S/checkpoints/$(saved_id first 10)-*
op reset --yes || no_setup "reset"
swept() { ! compgen -G "$S/checkpoints/$(saved_id first 20)-*" >/dev/null; }
within 120 swept || no_setup "nothing was deleted"
stop n0 n1
op recover || no_setup "recover"
for i in 0 1; do agent m$i r$i B --nodes 2 --restore-wait 3s; done; up 2
play second m0 1 durable; cat $T/second; op list
[ "$(restored second)" = 0 ] && grep -q 'durable step 1 ' $T/second || exit 1
