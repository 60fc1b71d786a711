#!/bin/bash
# The store is backed up at step 10, and the run makes steps 20 and 30 durable. The backup is put back. Kedge believes step 20, which came straight
# after it, and lists step 30 as passed over and pinned. The operator unpins 30, and chooses 20. A run restores 20 and ends before it saves. The agents restart.
# Wrong: step 20 has drained meanwhile and is the floor, so step 30 now "follows the floor". The job resumes from step 30.
# Right: it resumes from 20.
# With CONTROL=1 the agents do not restart.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=1024
start() { local n; for n in a b; do agent $n r$n "$1" --nodes 2 "${@:2}"; done; up 2; }
settled() { rm -rf "$2"; cp -a "$1" "$2" 2>/dev/null && sleep 0.5 && diff -r -x lease "$1" "$2" >/dev/null; }
start A
launch first "a b" 10 durable "await$T/go" 20 durable sleep1 30 durable
within 120 said first "durable step 10" && within 120 settled "$S" "$T/backup" || no_setup "no backup"
touch "$T/go"; ended || no_setup "the first run: $(cat "$T/first")"
stop a b; rm -rf "$S"; cp -a "$T/backup" "$S"
op recover || no_setup "recover"
start B --drain-rate 400KB/s
within 120 holds list "[c for c in j if c['step'] == 30 and c['pinned'] and c.get('passed_over')]" || no_setup "step 30 is not passed over: $(op list)"
op unpin "$(saved_id first 30)" || no_setup "unpin"
within 120 holds list "[c for c in j if c['step'] == 20 and c['state'] == 'durable']" || no_setup "step 20 did not drain"
choose 20
play second "a b"; op list
[ "$(restored second)" = 20 ] || no_setup "the second run: $(cat "$T/second")"
[ -n "$CONTROL" ] || { stop a b; start C; }
play third "a b"; op list
[ "$(restored third)" = 20 ] || wrong "the job resumed from step $(restored third), which was passed over and given up"
