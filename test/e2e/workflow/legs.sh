#!/bin/bash
# A workflow tool asks for legs in and out of order, again, and after a halt, a rollback and a reset.
# Right: only the leg that comes next is run, status 0 means that it is durable, and each refusal launches nothing.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank job/rank
run_flags+=(--agent "--keep-durable 20")
# leg STATUS SAYS LEG WORD...: runs the scripted rank as that leg.
leg() {
  run --leg "$3" -- ./rank "${@:4}" >log 2>&1
  local status=$?
  [ $status = "$1" ] && grep -qE "$2" log || wrong "leg $3 gave status $status at line ${BASH_LINENO[0]}: $(cat log)"
}
refused() { leg "$@" touchran; ! grep -q 'agents on\|launch 1' log && [ ! -e ran ] || wrong "leg $3 was started: $(cat log)"; }

refused 2 'give a number' ''
refused 2 'has finished no leg.*--first-leg 2' 2
KEDGE_RUN_REQUEUE=true refused 2 'leave out --requeue' 1
leg 0 'finished leg 1\. .*step 10\) is durable' 1 10
refused 0 'NOTHING WAS RUN' 001
refused 2 'its next starts at 2' 3
leg 70 'has saved no step of its own' 2 10

run --leg 2 -- ./rank 15 touchhalf awaitnever >first 2>&1 &
first=$!
await test -e half
refused 2 'its next starts at 2' 3
run --leg 2 -- ./rank 20 >log 2>&1 &
second=$!
within 100 grep -q 'waiting for the last try' log || wrong "the retry did not wait: $(cat log)"
op halt && touch never || no_setup "no halt"
wait $first
[ $? = 75 ] || wrong "the first try: $(cat first)"
wait $second && grep -q 'finished leg 2\.' log && grep -q 'resum.*step 15' log || wrong "the retry: $(cat log)"

leg 0 'finished leg 3\.' 3 30
refused 2 'give it a new store' 1
refused 2 'kedge rollback [0-9]+.*step 10' 2
run -- "$K" rollback "$(grep -oP 'rollback \K\d+' log)" >log 2>&1 || wrong "the rollback that was named fails: $(cat log)"
refused 2 'its next starts at 2' 4
refused 2 'its next starts at 2' 3
leg 0 'finished leg 2\.' 2 21

rm "$S/checkpoints/$(id_of 21)"-*/*/*.bundle || no_setup "no bundle"
refused 7 'now lacks' 2
run -- "$K" reset --yes >log 2>&1 || no_setup "$(cat log)"
refused 2 'has finished no leg' 3
leg 0 'finished leg 1\.' 1 5
right "each leg ran in its turn"
