#!/bin/bash
# The nodes' --dir is shared by the site's users, with mode 1777 as /tmp has. The name of a job's store-* directory there
# is the same on every node, and anyone can list it. Before the job's next allocation, another ordinary user makes that
# name on a node that the job has not used yet, with a few empty *.part files in it. The agent takes the directory as its
# own, and writes the job's checkpoints into the other user's files. That user reads the state, and can delete the copies.
# Right (promise 10): the other user reads and deletes nothing. The job saves, or the agent refuses the directory by name.
# CONTROL=1 does not make it first.
. "$(dirname "$0")/../../lib/lib.sh"
chmod 755 "$T"; agents=
owner="setpriv --reuid 61801 --regid 61801 --clear-groups"; other="setpriv --reuid 61802 --regid 61802 --clear-groups"
install -d -m 700 -o 61801 home; install -d -m 1777 a b c
$owner "$K" init "$T/home/store" || no_setup "no store"
start() {
    allocation=$1; shift; agents=
    for n; do
        $owner "$K" agent --store "$T/home/store" --dir "$T/$n" --name $n --domain $n --socket "$T/home/$n.sock" \
            --listen 127.0.0.1:0 --allocation $allocation --nodes 2 --restore-wait 2s 2>>log & agents+=" $!"
    done
}
save() { KEDGE_STAGING=$T/home KEDGE_SOCKET=$T/home/a.sock timeout 110 $owner "$K" import --store "$T/home/store" --force --step $1 --region state=home/state; }
{ head -c 100000 /dev/urandom; printf THE-OWNERS-SECRET; head -c 100000 /dev/urandom; } >home/state
start one a b; sleep 2; save 1 || no_setup "$(cat log)"
kill $agents; wait
name=$($other ls b | grep -m1 ^store-) || no_setup "no store-* directory"
[ -n "$CONTROL" ] || $other sh -c "umask 0; mkdir -p c/$name/bundles; cd c/$name/bundles; for i in 1 2 3; do : >000000000000000\$i-00000000.part; done"
: >log; start two a c; sleep 12; save 2 && save 3; saved=$?
ls -lnR c
read=$($other grep -rls THE-OWNERS-SECRET a b c home | wc -l)
deleted=$($other find c -name '*.bundle' -delete -print 2>/dev/null | wc -l)
if [ $read = 0 ] && [ $deleted = 0 ]; then
    [ $saved = 0 ] && right "the job saves, and the other user reads nothing"
    [ -z "$CONTROL" ] && ! grep -q '^panic' log && grep -F "$T/c/$name" log && right "the directory is refused"
    wrong "the job does not save, and no agent names the directory"
fi
wrong "another user read the job's state from $read files, and left $(find c -name '*.bundle' | wc -l) of the node's copies"
