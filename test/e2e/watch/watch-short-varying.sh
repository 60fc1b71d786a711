#!/bin/bash
# A watched program's restart file grows by a tenth of a percent from set to set, as compressed or text files do.
# It then gives one set up after 1 kB of 1 MB, begins the next, and crashes. Kedge saves the stump and restarts the job from it.
# Right (promise 14): a set with a file that is clearly shorter than usual is not saved, so the relaunch gets set 3.
# CONTROL=1: the whole sets all have one size.
. "$(dirname "$0")/../../lib/lib.sh" run refusals
cd "$T"
cat > model.sh <<'M'
if [ "$KEDGE_LAUNCH" != 1 ]; then echo "$KEDGE_RESTORED_STEP $(stat -c %s r.$KEDGE_RESTORED_STEP)" > got; exit 0; fi
for s in 1 2 3; do head -c $((1000000 + s * GROWTH)) /dev/urandom > r.$s; sleep 1.5; done
head -c 1000 /dev/urandom > r.4; sleep 1.5
head -c 1000 /dev/urandom > r.5; sleep 3; sh "$T/await" 3; sleep "${UNTIL_ENDED:-0}"; exit 1
M
control || GROWTH=1000 UNTIL_ENDED=40 ended_for_sizes --watch 'r.{step}' --start-from none --check 1001000 -- sh ../model.sh || wrong "with only a size as its --check, the job was not ended"
GROWTH=$([ -n "$CONTROL" ] && echo 0 || echo 1000) timeout -k 10 110 "$K" run --store "$T/store" --agent "--dir $T/disk" --watch 'r.{step}' --start-from none --check '[ $(wc -c <"$1") -ge 1000000 ]' -- sh model.sh >log 2>&1; rc=$?
cat log; read -r step bytes < got || no_setup "the job was not relaunched"
[ "$step" = 3 ] && ((bytes >= 1000000)) && right "the relaunch got set $step, of $bytes bytes"
wrong "the relaunch got set $step, of $bytes bytes where each earlier one had a million; kedge run exited with $rc"
