#!/bin/bash
# Under `kedge run --hang-after 15s`, step 20's two holders die, and the job resumes from step 10. The store goes down. The job takes step 11, and crashes once.
# The relaunch's restore of step 11 waits for the store, which returns later.
# Wrong: `kedge run` takes each wait for a hang, and gives the job up with 70.
# Right ("may cost time"; the fix's own cost: it "resumes only once the store is back"): the job finishes. With CONTROL=1 the store is back before the crash. FLAGS="--fall-back 1" shows a rollback.
# Takes about 60 s.
. "$(dirname "$0")/../../lib/lib.sh" pair
export KB=512; unset NOWAIT RETRY
cat >model.sh <<'M'
[ $KEDGE_LAUNCH != 1 ] || exec $T/rank 5 durable 10 durable touch$T/ten await$T/go 20 touch$T/twenty $(yes "poll sleep1" | head -100)
if [ ! -e $T/crashed ]; then
  $T/rank touch$T/restored await$T/down c11 $(yes "poll sleep1" | head -100) & until [ -e $T/crash ]; do sleep 0.1; done
  : >$T/crashed; kill -9 $!; exit 1
fi
exec $T/rank 12
M
export T
lo() { "$K" local "$1" --dir "$T/k" "${@:2}" >/dev/null || no_setup "local $*"; }
lo up --nodes 8 --racks 8 -- --restore-wait 2s
timeout -k 5 300 "$K" run --dir "$T/k" --ranks 1 --hang-after "${HANG:-15s}" $FLAGS -- sh "$T/model.sh" >log 2>&1 & run=$!
within 120 test -e ten || no_setup "step 10: $(cat log)"
partner=$(ask status "[n['partners'][0] for n in j['nodes'] if n['hello']['name'] == 'node0'][0]")
lo kill store; touch go; within 120 test -e twenty || no_setup "step 20: $(cat log)"
lo kill node0 "$partner"; lo start store
within 120 test -e restored && grep -q 'restored step 10' log || no_setup "no fall back: $(cat log)"
lo kill store; touch down
recorded() { [ "$(find k/node*/*/records -newer down -name '[0-9]*' | wc -l)" -ge 2 ]; }
within 120 recorded || no_setup "step 11 was not committed: $(cat log)"
[ -z "$CONTROL" ] || lo start store
touch crash
over() { grep -q 'restored step 11' log || [ "$(grep -c 'no rank has called' log)" -ge 2 ] || [ -z "$(jobs -pr)" ]; }
within 60 over # if no hang is seen, the store stays away for a minute
[ -n "$CONTROL" ] || lo start store
wait $run; status=$?; cat log
! grep -q 'restored step 5' log || wrong "--fall-back rolled the job back from step 11 to step 5"
[ $status = 0 ] && right "the job finished"
wrong "status $status: $(grep 'gave up' log)"
