#!/bin/bash
# A Python model checks `file.writable()` before it writes each row to its plain open(path, "a"), while other threads write small files of their own.
# Wrong: another thread's half-made buffer passes for one over the output, and every later save is refused.
# Right (outputs.md, "a Python file: Nothing"): all saves succeed. With CONTROL=1 it does not ask.
# Takes about 12 s
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, random, sys, threading, time, kedge
sys.setswitchinterval(1e-4)  # only to make the race come sooner
def plot(name):
    while busy:
        points = [[i] for i in range(random.randrange(300))]
        with open(name, "w") as file: file.write("x")
with kedge.Client("job") as k:
    path = k.output_path("gauges")
    with k.load() as saved: pass
    gauges, busy = open(path, "a"), True
    threads = [threading.Thread(target=plot, args=[f"plot{i}"]) for i in range(4)]
    for thread in threads: thread.start()
    try:
        for step in range(1, 11):
            end = time.time() + 1
            while time.time() < end:
                sum(range(500))
                assert os.environ.get("CONTROL") or gauges.writable()
                print(step, file=gauges)
            k.save(step, {"step": step}, required=True)
        print("all saved", flush=True)
    except kedge.Error as error: print("refused at step", step, error, flush=True)
    busy = False
    for thread in threads: thread.join()
    os._exit(0)
PY
run --ranks 1 -- python3 ../model.py >log 2>&1
! grep -q '^refused' log || wrong "$(grep -m1 ^refused log)"
grep -q '^all saved' log || no_setup "$(cat log)"
right "every save succeeded"
