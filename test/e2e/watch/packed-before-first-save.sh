#!/bin/bash
# A watched job starts from a set of step 3, beside a month's output that has the steps 1 to 3. The model packs the month at step 5, and dies before its first set, with or without a new file.
# Wrong: the relaunch begins the month anew, and the model packs the steps 4 and 5 over it. The rows that the user brought are in no file, and the status is 0.
# Right (a kill "may cost time"): the month has each step once. CONTROL=1 leaves the death out.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'SH'
for step in 4 5 6; do
  echo "$step row" >>hist
  [ $step != 5 ] || eval "$1"
done
[ $KEDGE_LAUNCH$CONTROL != 1 ] || kill -KILL $$
echo 6 >restart.6
SH
for rotate in 'gzip -f hist' 'gzip -c hist >hist.gz; rm hist; exit $((KEDGE_LAUNCH$CONTROL == 1))'; do
  cd "$(mktemp -d "$T/job.XXXX")"; rm -rf ../disk "$S"; new_store
  echo 3 >restart.3; seq -f '%g row' 3 >hist
  run --ranks 1 --start-from 3 --watch 'restart.{step}' --output 'hist={step} ' -- sh -e ../model.sh "$rotate" || wrong "status $?"
  [ "$(zcat hist.gz | cut -d' ' -f1 | xargs)" = "1 2 3 4 5" ] || wrong "status 0, and the month has $(zcat hist.gz | xargs)"
done
right "the month has each step once"
