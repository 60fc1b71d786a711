#!/bin/bash
# A watched program writes three whole sets of one size. Then its quota is full for a while: it gives four sets in a row up
# after 1 kB, and crashes. Kedge doubts two, saves the third and fourth without a word, and deletes every whole set that it had.
# Promise 14 admits that the third is saved. Right (promises 8 and 12 in spirit; committed checkpoints are never
# dropped): sets that Kedge has reason to doubt do not cost the last whole one, which is restored, or else kept while the job is stopped. No relaunch computes from a stump.
# CONTROL=1: only two sets are short.
. "$(dirname "$0")/../../lib/lib.sh" run
cd "$T"
cat > model.sh <<'M'
if [ "$KEDGE_LAUNCH" != 1 ]; then echo "$KEDGE_RESTORED_STEP $(stat -c %s r.$KEDGE_RESTORED_STEP)" > got; exit 0; fi
for s in $(seq $LAST); do
  head -c $((s <= 3 ? 1000000 : 1000)) /dev/urandom > r.$s; rm -f r.$((s - 3)); sleep 1.5
  case $s in 4|5) sh await $((s - 2));; esac
done
sleep 2; exit 1
M
LAST=$([ -n "$CONTROL" ] && echo 6 || echo 8) timeout -k 10 110 "$K" run --store "$T/store" --agent "--dir $T/disk" --watch 'r.{step}' --start-from none --check 1000000 -- sh model.sh >log 2>&1; rc=$?
cat log; [ -e got ] && read -r step bytes < got || [ $rc = 70 -o $rc = 75 ] || no_setup "the job was not relaunched; exit $rc"
kept=$(timeout 110 "$K" list --store store | awk '$1 ~ /^[0-9]+$/ { print $2 }' | xargs)
if [[ " $kept " = *" 3 "* ]]; then
  [ "$step $bytes" = "3 1000000" ] && right "the relaunch got the last whole set, 3"
  [ -z "$CONTROL" -a ! -e got ] && right "the job was stopped with $rc, and the last whole set, 3, is kept (steps: $kept)"
  wrong "set 3 is kept, but the relaunch got set '$step', of '$bytes' bytes; kedge run exited with $rc"
fi
wrong "the relaunch got set $step, of $bytes bytes in place of a million, and no whole set is left (steps kept: $kept); kedge run exited with $rc"
