#!/bin/bash
# Each set's directory has a symbolic link whose target does not exist, such as one to the next year's forcing, or one that only holds a value.
# Wrong: the link is not in the checkpoint, and the restore moves it aside, with no warning. Right: a directory stands for all the files and links in it.
# With CONTROL=1 the target exists.
. "$(dirname "$0")/../../lib/lib.sh" run
cat > ../model.sh <<'M'
[ $KEDGE_LAUNCH = 1 ] || { ls restart.$KEDGE_RESTORED_STEP >../restored; exit 0; }
for step in 1 2 3 4; do
  mkdir restart.$step; echo $step >restart.$step/state; ln -s ../forcing restart.$step/forcing; sleep 0.5
done
sh ../await 2; exit 1
M
[ -z "$CONTROL" ] || mkdir forcing
run --watch 'restart.{step}' --start-from none --check 'test -s "$1"' -- sh ../model.sh >../log 2>&1; cat ../log
grep -qs state ../restored || no_setup "there was no relaunch"
grep -q forcing ../restored && right "the link is there"
wrong "the restored set has only: $(xargs <../restored)"
