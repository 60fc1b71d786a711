#!/bin/bash
# Racks of nine nodes and one, whose disk cannot hold all of the copies, so the job saves through the store. Between any two calls the store
# refuses one write of its log, and is then well again. Needs: root, for chattr.
# Wrong: any error of the store has the leader forget that the small rack is full, and it takes a skip or two to find that again. So no call is saved,
#   though each is made while the store and all nodes are well.
# Right (promise 1: if "the other domains have no room", a checkpoint is saved once it is durable): the calls are saved.
# CONTROL=1: the store refuses nothing.
. "$(dirname "$0")/../../lib/lib.sh" agents
at_exit 'chattr -i "$S/log"'
export KB=2048 GOMAXPROCS=2 TRY=20
big="a0 a1 a2 a3 a4 a5 a6 a7 a8"
for n in $big b0; do agent "$n" "${n:0:1}" A --nodes 10 --disk 17MiB; done; up 10
words=; for s in 21 22 23 24; do words="$words await$T/go$s t$s touch$T/done$s"; done
launch job "$big" t1 sleep1 t2 sleep1 t3 sleep1 t4 sleep1 r5 10 durable "touch$T/1" $words
within 120 test -e "$T/1" || no_setup "the first saves: $(cat "$T/job")"
op events | grep -q "saved through the store" || no_setup "the small rack has room"
rule=2
for s in 21 22 23 24; do
    [ -n "$CONTROL" ] || chattr +i "$S/log" || no_setup chattr
    op keep $((++rule)) --timeout 1s >/dev/null 2>&1 # something to log
    [ -n "$CONTROL" ] || within 30 holds status "j['store_error']" || { [ $s != 21 ] || no_setup "the store did not fail"; }
    chattr -i "$S/log"; within 120 holds status "not j['store_error']" || no_setup "the store is not well again"
    touch "$T/go$s"; within 120 test -e "$T/done$s" || no_setup "the call: $(cat "$T/job")"
done
grep '^rank 0 [a-z]* [a-z ]*2[1-4]' "$T/job" | cut -c1-150
[ "$(grep -c '^rank 0 saved step 2[1-4]' "$T/job")" -ge 3 ]
