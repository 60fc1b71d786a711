#!/bin/bash
# A program closes its large output before each set, and takes a while to write the set. Kedge reads that output for its running sum just then, as it saves the set before.
# It takes its own open file for the program's, and refuses each set that ends during the reading: "it was open ... give --output-flushed".
# Right (docs/run.md: "the program has closed the output"): no set is refused for that. CONTROL=1 has a small output.
. "$(dirname "$0")/../../lib/lib.sh" run
[ -n "$CONTROL" ] || truncate -s 500M history.bin # what earlier runs have appended
cat > ../model.py <<'M'
import ctypes, os, select, subprocess, time
libc, ACCESS = ctypes.CDLL(None), 1
def await_reader():
    """Makes the second set take until somebody is reading the output through, or else 5 s."""
    fd, end, reads = libc.inotify_init(), time.time() + (5 if step == 2 else 0), 0
    libc.inotify_add_watch(fd, b"history.bin", ACCESS)
    while time.time() < end and reads < 40:
        if select.select([fd], [], [], 0.02)[0]: reads += len(os.read(fd, 16)) > 0
    return fd
for step in range(1, 4):
    with open("history.bin", "a") as f: print(step, file=f)
    time.sleep(0.05)
    with open(f"restart.{step}", "w") as f:
        f.write("state")
        watch = await_reader()
    os.close(watch)
    if step > 1: subprocess.run(["sh", "../await", str(step - 1)])
    time.sleep(0.5)
M
run --watch 'restart.{step}' --output history.bin -- python3 ../model.py >../log 2>&1 </dev/null; rc=$?; cat ../log
[ $rc = 0 ] || no_setup "status $rc"
refused=$(grep -c 'not saved.*it was open' ../log)
[ "$refused" = 0 ] && right "no set was refused"
wrong "a set was refused, since Kedge itself had the output open"
