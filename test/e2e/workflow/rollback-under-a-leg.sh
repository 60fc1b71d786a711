#!/bin/bash
# Legs 1 and 2 finish. While leg 3 runs, the operator rolls the job back to the end of leg 1.
# Wrong: leg 3's command is launched again, computes the steps of leg 2 with its own input, and exits with 0. Leg 4 may then run.
# Right (workflow.md): the rollback takes leg 2 back, so leg 3 ends with an error. With CONTROL=1 the rollback stays within leg 3.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank job/rank
run_flags+=(--agent "--keep-durable 20")
{ run --leg 1 -- ./rank 10 && run --leg 2 -- ./rank 20; } >log 2>&1 || no_setup "$(cat log)"

cat >model <<'END'
#!/bin/sh
[ ! -e half ] || exec ./rank 30
exec ./rank 25 durable touchhalf awaitrolled 26
END
chmod +x model
run --leg 3 -- ./model >log 2>&1 &
third=$!
await test -e half
op rollback "$(id_of "$(control && echo 20 || echo 10)")" && touch rolled || no_setup "no rollback"
wait $third
status=$?
if control; then
  [ $status = 0 ] || wrong "leg 3 gave status $status: $(cat log)"
  right "leg 3 was computed again"
fi
[ $status != 0 ] && ! grep -q 'launch 2' log || wrong "leg 3 went on from the end of leg 1, with status $status: $(cat log)"
run --leg 2 -- ./rank 20 >log 2>&1 && grep -q 'finished leg 2\.' log || wrong "leg 2 cannot run again: $(cat log)"
right "leg 3 waits for leg 2"
