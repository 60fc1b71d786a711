#!/bin/bash
# A store is backed up at step 10, and nodes a and b go on to step 150. The backup is put back, and nodes c and e make step 115 durable. When a and b
# join, step 150 is pinned and drained, under a higher ID than step 115's. The log is then lost, and `kedge recover` rebuilds it.
# Wrong: the job resumes from the work that it had passed over, and the rule keeps that in place of the job's own.
# Right (promises 4 and 8): it resumes from step 115, and the rule keeps that. With CONTROL=1 the log stays.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=64
start() { local n; for n in $2; do agent "$n" "r$n" "$1" --restore-wait 3s --keep-durable 1,100steps:3 "${@:3}"; done; }
start A "a b" --nodes 2; up 2
play first "a b" 10 durable || no_setup "$(cat "$T/first")"
stop a b
clock_was_fast # so that IDs can come again
cp -a "$S" "$T/backup"
start B "a b" --nodes 2; up 2
play second "a b" 120 130 140 150 durable || no_setup "$(cat "$T/second")"
stop a b; rm -r "$S"; mv "$T/backup" "$S"
start C "c e" --nodes 2; up 2
play third "c e" 115 durable || no_setup "$(cat "$T/third")"
[ "$(saved_id second 150)" -gt "$(saved_id third 115)" ] || no_setup "step 150 does not have the higher ID"
stop c e; start D "a b c e" --nodes 4; up 4
await holds list "[c for c in j if c['step'] == 150 and c['pinned'] and c['state'] == 'durable']"
stop a b c e
control || rm -r "$S/log"
op recover || no_setup "recover"
start E "a b c e" --nodes 4; up 4
within 120 holds status "not j.get('waiting') and not j.get('gathering')" || no_setup "the cluster does not serve"
! holds status "j.get('fork')" || choose 115 # the log no longer tells when the histories parted
play fourth "c e" 210 durable 220 durable || wrong "$(cat "$T/fourth")"
op list
[ "$(restored fourth)" = 115 ] || wrong "the job resumed from step $(restored fourth)"
holds list "[c for c in j if c['step'] == 115 and '100steps:3' in c['kept_for']]" || wrong "the rule does not keep step 115"
holds list "[c for c in j if c['step'] == 150 and c['passed_over']]" || wrong "step 150 counts as the job's own"
right "the job went on from its own work"
