#!/bin/bash
# An ordinary user's program writes each set into a directory, and makes that read-only once it is whole. The job crashes after its third set, so the second is the checkpoint.
# The restore has to move the third aside, and a directory that its owner cannot write cannot be moved to another parent.
# Wrong: no launch can start. Right: the job resumes and finishes, and the directories are still read-only. With CONTROL=1 they never are.
. "$(dirname "$0")/../../lib/lib.sh" run
cat > ../model.sh <<'M'
for step in $(seq $((KEDGE_RESTORED_STEP + 1)) 4); do
  dir=restart.$step
  [ $KEDGE_LAUNCH$step != 23 ] || find . -name "$dir" -writable >../writable
  mkdir -p $dir; chmod u+w $dir; echo $step >$dir/state
  [ -n "$CONTROL" ] || chmod a-w $dir
  [ $KEDGE_LAUNCH$step != 13 ] || sh ../await 1
  [ $KEDGE_LAUNCH$step != 13 ] || { mkdir restart.4; : >restart.4/state; sh ../await 2; exit 1; }
  sleep 0.5
done
M
chown -R nobody "$T"
timeout -k 10 100 setpriv --reuid nobody --regid "$(id -g nobody)" --clear-groups env HOME="$T" KEDGE_STAGING="$T" \
  "$K" run --store "$T/store" --agent "--dir $T/disk" --watch 'restart.{step}' --start-from none --check 'test -s "$1"' -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
grep -q 'resumed from.*step 2' ../log || no_setup "there was no relaunch from step 2"
[ $rc = 0 ] && grep -q 4 restart.4/state || wrong "status $rc: $(tail -1 ../log)"
[ -n "$CONTROL" ] || [ ! -s ../writable ] || wrong "the restore left $(cat ../writable) writable"
right "it resumed"
