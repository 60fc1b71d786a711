#!/bin/bash
# A watched program's sets all have 1,000,000 bytes. After a relaunch its next set is cut short at 1 kB by a full quota, which it does not
# notice, and it exits with 0. What Kedge knew of the sizes went with the last launch, so the stump is saved as the job's result.
# Right (promise 14): the short set is not saved and the exit status is 70, as in a launch that has seen two whole ones.
# CONTROL=1: there is no relaunch.
. "$(dirname "$0")/../../lib/lib.sh" run
cd "$T"
cat > model.sh <<'M'
if [ "$KEDGE_LAUNCH" = 1 ]; then
  for s in 1 2 3; do head -c 1000000 /dev/urandom > r.$s; sleep 1.5; done
  [ -n "$CONTROL" ] || { : > r.4; : > r.5; sleep 1.5; sh await 3; exit 1; }
fi
head -c 1000 /dev/urandom > r.4
M
timeout -k 10 110 "$K" run --store "$T/store" --agent "--dir $T/disk" --watch 'r.{step}' --start-from none --check 1000000 -- sh model.sh >log 2>&1; rc=$?; cat log
last=$(timeout 110 "$K" list --store store 2>/dev/null | awk '$1 ~ /^[0-9]+$/ { step = $2 } END { print step }')
[ -n "$last" ] || no_setup "nothing was saved"
[ "$last" = 3 -a $rc != 70 ] && wrong "the last set was not saved, and kedge run exited with $rc in place of 70"
[ "$last" = 3 ] && right "the newest checkpoint is the whole set 3, and kedge run exited with $rc"
wrong "the newest checkpoint is set $last, of 1,000 bytes where every other had a million, and kedge run exited with $rc"
