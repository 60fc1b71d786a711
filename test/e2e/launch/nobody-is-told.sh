#!/bin/bash
# Jobs with --notify finish, give up, cannot start, stall, are halted, and lose their `kedge run`. One has a command that fails, and one a command that hangs.
# Right (docs/reference/notify.md): each event comes once, as data, and the command changes nothing for the job. The example sends it as mail.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank
export KEDGE_RUN_NOTIFY="cat >>$T/events"
# told STATUS EVENTS ARGUMENT...
told() {
  : >"$T/events"; run "${@:3}" >log 2>&1; local status=$?
  [ "$status $(events)" = "$1 $2" ] || wrong "status $status and the events '$(events)', for: ${*:3}: $(cat log)"
}
events() { python3 -c 'import json, sys; print(*(json.loads(line)["event"] for line in sys.stdin))' <"$T/events"; }
has() { [ "$(events)" = "$1" ]; }

told 0 finished -- ../rank 1
grep -q '"step":1}' "$T/events" || wrong "no step: $(cat "$T/events")"
told 70 gave-up --max-failures 1 -- false
told 2 cannot-start -- './no such $(touch injected) model'
told 2 cannot-start --deadline never -- true
told 0 '' --notify 'echo no relay; exit 1' -- ../rank 2
grep -q 'no relay' log || wrong "the command's failure is not in the log"

: >"$T/events"; run --notify-after 1s --stop-wait 1s -- ../rank awaitnever >log 2>&1 & job=$!
await grep 'restored step' log
within 120 has stalled || wrong "no word of the stall: $(cat log)"
op halt; wait $job
has stalled || wrong "a halt gave: $(events)"

mkdir bin; printf '#!/bin/sh\ncat >mail\n' >bin/sendmail; chmod +x bin/sendmail
PATH=$PWD/bin:$PATH told 2 '' --notify "sh $ROOT/examples/notify/mail.sh me@example.org" -- './no such $(touch injected) model'
grep -qx 'Subject: kedge: cannot-start' mail && grep -q 'touch injected' mail && [ ! -e injected ] || wrong "the mail is: $(cat mail)"

# The two slow cases run side by side.
"$K" init "$T/other" >/dev/null
(run --store "$T/other" --notify 'exec sleep 1000' -- true 2>&1 | cat >hung; exit "${PIPESTATUS[0]}") & hung=$!
: >"$T/events"
env -u KEDGE_SOCKET "$K" run --store "$S" --shell "$K local shell --dir $T/hosts" --hosts a1,a2,a3 -- ../rank 3 touchsaved awaitnever >log 2>&1 & job=$!
await test -e saved
kill -9 $job; wait $job 2>/dev/null
within 120 has gave-up || wrong "after the loss of kedge run, the events are '$(events)'"
wait $hung || wrong "a command that hangs has held the job up: $(cat hung)"
right "each event was told once"
