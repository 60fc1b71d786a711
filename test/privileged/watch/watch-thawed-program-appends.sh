#!/bin/bash
# A watched program opens its output by name for each row. Its node freezes, a spare takes over, and the job goes on. Then the node thaws.
# Wrong: before anything ends it, the old program appends its next row to the live job's output. The job ends with 0 and a step twice,
# or is ended for records that fall.
# Right (promises 9 and 15): each step once, and status 0. With CONTROL=1 the node never thaws.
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
def pause(sign, until):
    open(sign, "w").close()
    while not os.path.exists(until): time.sleep(0.001)
for step in range(int(os.environ["KEDGE_RESTORED_STEP"]) + 1, 31):
    if (os.environ["KEDGE_LAUNCH"], step) == ("1", 17): open("restart.20", "w").close(); pause("../at-17", "../at-18")
    if os.environ["KEDGE_LAUNCH"] != "1" and step == 18: pause("../at-18", "../go-on")
    with open("history", "a") as f: print(step, "row", file=f)
    if step % 5 == 0:
        with open(f"restart.{step}", "w") as f: print(100 + step, file=f)
    time.sleep(0.1)
M
run --watch 'restart.{step}' --start-from none --check 'test -s "$1"' --output 'history={step} ' -- python3 ../model.py >../log 2>&1 & job=$!
await test -e ../at-17
await holds list "any(c['step'] == 10 and c['state'] == 'durable' for c in j)"
echo FROZEN >"$G/h1/freezer.state"
await test -e ../at-18
is_idle() { ! grep -qs model.py $(sed 's|.*|/proc/&/cmdline|' "$G/h1/cgroup.procs") /dev/null; }
control || { echo THAWED >"$G/h1/freezer.state"; await is_idle; }
touch ../go-on
wait $job; status=$?; cat ../log
rows=$(cut -d' ' -f1 history | xargs)
[ $status = 0 ] && [ "$rows" = "$(seq 30 | xargs)" ] && right "status 0, and each step is there once"
wrong "status $status, and the output has the steps $rows"
