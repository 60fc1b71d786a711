#!/bin/bash
# A watched program keeps its sets in rank0/, of mode 0700, which is all that hides its files (0644, by the usual umask). It crashes once.
# Wrong: the relaunch moves the newest set to kedge-aside-TIME/rank0/, which it makes with mode 0755, and another user can read the set.
# Right (promise 10, "Only the job's owner can read ... its checkpoints"): nobody reads what they could not read before.
# With CONTROL=1 it does not crash.
. "$(dirname "$0")/../../lib/lib.sh" run
umask 022; chmod 755 "$T" .
cat > ../model.sh <<'M'
[ $KEDGE_LAUNCH = 1 ] || exit 0
mkdir -m 700 rank0
for step in 1 2 3; do echo "secret $step" > rank0/restart.$step; sleep 1; done
setpriv --reuid 65534 --regid 65534 --clear-groups grep -rs secret . > ../before
[ -n "$CONTROL" ]
M
run --watch 'rank{rank}/restart.{step}' --start-from none --check 9 -- sh ../model.sh || no_setup "the run"
[ -s ../before ] && no_setup "the files were readable before"
find . -type d -printf '%m %p\n'
seen=$(setpriv --reuid 65534 --regid 65534 --clear-groups grep -rs secret . | xargs)
grep -rqs 'secret 3' . || wrong "the newest set was not kept (P14d)"
[ -z "$seen" ] && right "another user reads nothing"
wrong "after the relaunch another user reads $seen"
