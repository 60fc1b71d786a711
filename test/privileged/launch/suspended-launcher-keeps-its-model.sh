#!/bin/bash
# A job's `kedge run` stands still, as on a frozen login node, while the ranks that its mpirun has started go on. The same command is given elsewhere.
# Once that runs the model, the first wakes.
# Wrong: the second is refused for as long as the first stands still.
# Right (docs/reference/lost-launcher.md): the first model is ended before the second begins, and the first `kedge run` then leaves the job alone.
# With CONTROL=1 nothing stands still, and the second is refused.
# Takes about 50 s.
. "$(dirname "$0")/../../lib/lib.sh" run
unset KEDGE_SOCKET
build_rank
run_flags=(--store "$S" --shell "$K local shell --dir $T/hosts")
cat >model <<'M'
#!/bin/bash
while [ ! -e finish ]; do echo "$1" >>turns; sleep 0.2; done &
exec ../rank +1 "touchsaved-$1" awaitfinish
M
chmod +x model
mpirun=(mpirun --allow-run-as-root --oversubscribe --bind-to none -n 3 ./model)
"$K" run "${run_flags[@]}" --hosts a1,a2,a3 -- "${mpirun[@]}" a >first 2>&1 & a=$!
await test -e saved-a
control || kill -STOP $a
run_limit=200 run --hosts b1,b2,b3 -- "${mpirun[@]}" b >second 2>&1 & b=$!
within 200 eval '[ -e saved-b ] || ! jobs -rp | grep -qx $b'
if control; then wait $b; [ $? = 10 ] && right "the second was refused"; fi
[ -e saved-b ] || wrong "the job did not resume: $(cat second)"
kill -CONT $a
within 120 eval '! jobs -rp | grep -qx $a' || wrong "the first goes on: $(cat first)"
touch finish
wait $b; status=$?; cat first second
[ "$(uniq turns | xargs)" = "a b" ] || wrong "two models ran at once"
[ $status = 0 ] && grep -q 'restored step 1' second && ! grep -q 'launch 2' first second || wrong "status $status"
right "one model ran at a time"
