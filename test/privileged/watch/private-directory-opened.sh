#!/bin/bash
# A watched program keeps each set in a directory of mode 0700, which is all that hides its files (0644, by the usual umask). It crashes while it writes set 3,
# and set 2 is then removed, as by a purge.
# Wrong: the restore makes the directories again with mode 0755, and another user can read the checkpoint.
# Right (promise 10, "Only the job's owner can read ... its checkpoints"): nobody reads what he could not read before.
# With CONTROL=1 nothing is removed.
. "$(dirname "$0")/../../lib/lib.sh" run
umask 022; chmod 755 "$T" .
cat > ../model.sh <<'M'
[ $KEDGE_LAUNCH = 1 ] || exit 0
for step in 1 2 3 4; do mkdir -m 700 sets/$step; echo "secret $step" > sets/$step/state; sleep 1; done
sh ../await 2
setpriv --reuid 65534 --regid 65534 --clear-groups grep -rs secret . > ../before
[ -n "$CONTROL" ] || rm -r sets/1 sets/2
exit 1
M
run --watch 'sets/{step}' --start-from none --check 'test -s "$1"' -- sh ../model.sh || no_setup "the run"
[ -s ../before ] && no_setup "the files were readable before"
find . -type d -printf '%m %p\n'
seen=$(setpriv --reuid 65534 --regid 65534 --clear-groups grep -rs secret . | xargs)
grep -qs 'secret 2' sets/2/state || wrong "set 2 was not put back"
[ -z "$seen" ] && right "another user reads nothing"
wrong "after the restore another user reads $seen"
