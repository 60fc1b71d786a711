#!/bin/bash
# A Python model opens its output with a plain open(path, "a"), while its other threads write small files of their own. It crashes after its save
# of step 3, and resumes. The race is rare, so the first launch opens the file again and again, and goes on with one that Kedge has left unmarked,
# or with the 1,500th.
# Wrong: Kedge flushes only the layers below that file, so the rows of steps 1 to 3 are lost, with status 0.
# Right (promise 15; outputs.md, "a Python file: Nothing"): all six rows. With CONTROL=1 there are no other threads.
# Takes about 15 s
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, random, sys, threading, time, kedge
sys.setswitchinterval(1e-4)  # only to make the race come sooner
control = os.environ.get("CONTROL")
def plot(name):
    while busy:
        points = [[i] for i in range(random.randrange(3000))]
        with open(name, "w") as file: file.write(str(len(points)))
        with open(name) as file: file.read()
with kedge.Client("job") as k:
    path = k.output_path("gauges")
    with k.load() as saved: done = saved["step"] if saved else 0
    gauges, opens, end = open(path, "a"), 1, time.time() + (0 if done else 120)
    def is_marked(): return "writable" in vars(gauges) and opens < 1500 and time.time() < end
    while is_marked():
        busy, threads = True, [threading.Thread(target=plot, args=[f"plot{i}"]) for i in range(0 if control else 6)]
        for thread in threads: thread.start()
        while is_marked():
            gauges.close()
            gauges, opens = open(path, "a"), opens + 1
        busy = False
        for thread in threads: thread.join()
    print(opens, "opens", flush=True)
    for step in range(done + 1, 7):
        print(step, file=gauges)
        k.save(step, {"step": step}, required=True)
        k.wait()
        if step == 3 and not done: os._exit(3)
    gauges.close()
PY
run --ranks 1 -- python3 ../model.py >log 2>&1 || wrong "status $?: $(cat log)"
[ "$(xargs <gauges)" = "1 2 3 4 5 6" ] || wrong "status 0 after $(grep -m1 opens log), and the output has: $(xargs <gauges)"
right "the output has every row, after $(grep -m1 opens log)"
