#!/bin/bash
# The store is backed up at step 10, and again after a `kedge recover` and step 20. The first backup is put back, and the job goes on to step 500 on
# other nodes. The store is then lost, and the second backup is put back. Its IDs are the higher ones.
# Wrong: the job resumes from the abandoned step 20, and nobody is asked.
# Right (promise 4): restores fail until the operator chooses, and that choice stands in the next allocation.
# With CONTROL=1 the first backup is put back both times.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { for n in 0 1; do agent "$1$n" r$n "$2" --nodes 2 --restore-wait 2s; done; up 2; }
work() { start "$1" "$2"; play "$2" "${1}0 ${1}1" "$3" durable || no_setup "$(cat "$2")"; stop "${1}0" "${1}1"; }
work n first 10
clock_was_fast # so that IDs can fall
cp -a "$S" monday
op recover >/dev/null || no_setup "recover fails"
work n second 20; cp -a "$S" tuesday
rm -r "$S"; cp -a monday "$S"
work m third 500
[ "$(saved_id second 20)" -gt "$(saved_id third 500)" ] || no_setup "the second backup does not have the higher IDs"
rm -r "$S"; if control; then cp -a monday "$S"; else cp -a tuesday "$S"; fi
start m fourth
await holds list "any(c['step'] == 500 and c['state'] != 'lost' for c in j)"
! play fourth "m0 m1" || wrong "the nodes have step 500, and the job resumed from step $(restored fourth) unasked"
choose 500
stop m0 m1; start m fifth
play fifth "m0 m1" && [ "$(restored fifth)" = 500 ] || wrong "the choice did not stand: $(cat fifth)"
right "the operator was asked, and only once"
