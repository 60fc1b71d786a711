#!/bin/bash
# A program gives up three sets in a row just before their ends, and goes on. Kedge pins the checkpoint before them, but after a crash it starts
# the program from the third.
# Right: the relaunch is given a whole set, or is stopped with 70.
# CONTROL=1 finishes each set.
. "$(dirname "$0")/../../lib/lib.sh" run
cat > ../model.sh <<'M'
[ $KEDGE_LAUNCH = 1 ] || { wc -c < restart.$KEDGE_RESTORED_STEP > ../restored; exit 0; }
for step in 1 2 3 4 5 6 7 8 9; do
  bytes=100000; [ $step -lt 5 ] || [ -n "$CONTROL" ] || bytes=95000
  head -c $bytes /dev/zero > restart.$step
  [ $step -le 2 ] || sh ../await $((step - 2))
done
exit 1
M
run --watch 'restart.{step}' --start-from none --check 100000 -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
[ $rc = 70 ] && [ -z "$CONTROL" ] && [ ! -e ../restored ] && [[ $(steps durable) = *4 ]] && right "the job was ended, and its last whole set is kept"
[ -e ../restored ] || no_setup "there was no relaunch"
[ "$(cat ../restored)" = 100000 ] && right "the relaunch has a whole set"
wrong "the relaunch was given $(cat ../restored) of 100000 bytes"
