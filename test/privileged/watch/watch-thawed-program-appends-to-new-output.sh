#!/bin/bash
# A watched program opens its output by name for each row, and begins a second file at step 17. Its node freezes just before that, and a spare resumes from step 10.
# That launch begins the second file, so its name is not hidden. Once it has the row of step 18, the old program wakes and appends that of step 17.
# Wrong: the job ends with 0 and a step twice, or is ended for records that fall.
# Right (watch.md, "After a node is lost"): it goes back to its checkpoint, and ends with 0 and each step once. With CONTROL=1 the old program never wakes.
. "$(dirname "$0")/../../lib/lib.sh" hosts
# Each host has its own /dev/shm. It sees only its own processes, or the spare's watcher would kill those of the frozen one.
for host in h1 h2 h3 h4; do
  unshare --pid --fork --kill-child --mount-proc bash -c "mount -t tmpfs shm /dev/shm; touch ../$host.up; sleep infinity & wait" &
  await test -e ../$host.up; pgrep -P $! >../$host.pid
done
mv ../shell ../plain-shell
echo 'exec nsenter -t "$(cat "$T/$1.pid")" -p -m --wd="$PWD" bash "$T/plain-shell" "$@"' >../shell
cat >../model.py <<'M'
import os, sys, time
if os.environ["KEDGE_RANK"] != "0": sys.exit()
def pause(at, sign, until):
    if (int(os.environ["KEDGE_LAUNCH"]), step) != at: return
    open(sign, "w").close()
    while not os.path.exists(until): time.sleep(0.01)
for step in range(int(os.environ["KEDGE_RESTORED_STEP"]) + 1, 31):
    if (os.environ["KEDGE_LAUNCH"], step) == ("1", 17): open("restart.20", "w").close()
    pause((1, 17), "../at-17", "../at-19"), pause((2, 19), "../at-19", "../go-on")
    try:
        with open("history.a" if step < 17 else "history.b", "a") as f: print(step, "row", file=f)
    finally:
        pause((1, 17), "../written", "../never")
    if step % 5 == 0:
        with open(f"restart.{step}", "w") as f: print(100 + step, file=f)
    time.sleep(0.1)
M
run --watch 'restart.{step}' --start-from none --check 'test -s "$1"' --output 'history.?={step} ' --output-series 'history.?' -- python3 ../model.py >../log 2>&1 & job=$!
await test -e ../at-17
await holds list "any(c['step'] == 10 and c['state'] == 'durable' for c in j)"
echo FROZEN >"$G/h1/freezer.state"
await test -e ../at-19
if ! control; then
  # Only the program wakes, or its agent might end it before it writes.
  old=$(pgrep -f '^[^ ]*python3 ../model.py' | grep -xFf "$G/h1/cgroup.procs") || no_setup "no old program"
  echo "$old" >"$G/h4/cgroup.procs"
  await test -e ../written
  echo "$old" >"$G/h1/cgroup.procs"
fi
touch ../go-on
wait $job; status=$?; cat ../log
control || cat history.b* | xargs | grep -q "18 row 17 row" || no_setup "the old program did not reach the output"
rows=$(cut -d' ' -f1 history.a history.b | xargs)
[ $status = 0 ] && [ "$rows" = "$(seq 30 | xargs)" ] && right "status 0, and each step is there once"
wrong "status $status, and the outputs have the steps $rows"
