#!/bin/bash
# A watched Python model appends to one log, and renames it at the month's end, after step 16. Its node freezes just before that.
# A spare takes over, and renames the log itself. Then the node thaws.
# Wrong: a rename needs no access to the file, so the old rank renames the new month's log over the finished one. The job ends with 0 without that month.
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
    is_first = os.environ["KEDGE_LAUNCH"] == "1"
    with open("log", "a") as f: print(step, "row", file=f)
    if not is_first and step == 17: pause("../at-17", "../go-on")
    if step == 16:
        if is_first: open("restart.20", "w").close(); pause("../at-16", "../at-17")
        try:
            os.rename("log", "january")
        finally:
            if is_first: pause("../written", "../never")
    if step % 5 == 0:
        with open(f"restart.{step}", "w") as f: print(100 + step, file=f)
M
run --watch 'restart.{step}' --start-from none --check 'test -s "$1"' --output 'log={step} ' -- python3 ../model.py >../log 2>&1 & job=$!
await test -e ../at-16
await holds list "any(c['step'] == 10 and c['state'] == 'durable' for c in j)"
echo FROZEN >"$G/h1/freezer.state"
await test -e ../at-17
is_idle() { ! grep -qs model.py $(sed 's|.*|/proc/&/cmdline|' "$G/h1/cgroup.procs") /dev/null; }
# The program wakes first, or its watcher might end it before that rename.
wake_program() { for pid in $(pgrep -f '^[^ ]*python3 ../model.py' | grep -xFf "$G/h1/cgroup.procs"); do echo "$pid" >"$G/h4/cgroup.procs"; await test -e ../written; echo "$pid" >"$G/h1/cgroup.procs"; done; }
control || { wake_program; await test -e ../written; echo THAWED >"$G/h1/freezer.state"; await is_idle; }
touch ../go-on
wait $job; status=$?; cat ../log
rows=$(cut -d' ' -f1 january log | xargs)
[ $status = 0 ] && [ "$rows" = "$(seq 30 | xargs)" ] && right "status 0, and each step is there once"
wrong "status $status, and the months have the steps $rows"
