#!/bin/bash
# A watched Python model opens a file for each month by name, for each row. Its node freezes just before a month's first row.
# A spare takes over, and begins that month. Then the node thaws.
# Wrong: the new file is not hidden, so the old rank adds the row that the live one has just written. The job ends with 0, and has that row twice.
# Right (promises 9 and 14): each row once, and status 0. With CONTROL=1 the node never thaws.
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
    if os.environ["KEDGE_LAUNCH"] != "1" and step == 17: pause("../at-17", "../go-on")
    is_old_rank = (os.environ["KEDGE_LAUNCH"], step) == ("1", 16)
    if is_old_rank: open("restart.20", "w").close(); pause("../at-16", "../at-17")
    try:
        with open(f"hist.{step // 16}.txt", "a") as f: print(step, "row", file=f)
    finally:
        if is_old_rank: pause("../written", "../never")
    if step % 5 == 0:
        with open(f"restart.{step}", "w") as f: print(100 + step, file=f)
M
run --watch 'restart.{step}' --start-from none --check 'test -s "$1"' --output 'hist.*.txt={step} ' --output-series 'hist.*.txt' -- python3 ../model.py >../log 2>&1 & job=$!
await test -e ../at-16
await holds list "any(c['step'] == 10 and c['state'] == 'durable' for c in j)"
echo FROZEN >"$G/h1/freezer.state"
await test -e ../at-17
is_idle() { ! grep -qs model.py $(sed 's|.*|/proc/&/cmdline|' "$G/h1/cgroup.procs") /dev/null; }
# The program wakes first, or its watcher might end it before that row.
wake_program() { for pid in $(pgrep -f '^[^ ]*python3 ../model.py' | grep -xFf "$G/h1/cgroup.procs"); do echo "$pid" >"$G/h4/cgroup.procs"; await test -e ../written; echo "$pid" >"$G/h1/cgroup.procs"; done; }
control || { wake_program; await test -e ../written; echo THAWED >"$G/h1/freezer.state"; await is_idle; }
touch ../go-on
wait $job; status=$?; cat ../log
rows=$(cut -d' ' -f1 hist.?.txt | xargs)
[ $status = 0 ] && [ "$rows" = "$(seq 30 | xargs)" ] && right "status 0, and each step is there once"
wrong "status $status, and the months have the steps $rows"
