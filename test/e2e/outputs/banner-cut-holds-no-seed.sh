#!/bin/bash
# A model appends a line to its large log of --output at each start, before its load. It is extended once, and one of those launches dies before its load.
# Wrong: the cuts that keep those lines also hold the saved rows, so each launch leaves one more copy of the log.
# Right (outputs.md): the log has each step once, and the cuts have only the two lines. CONTROL=1 writes the line only in the first run.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, sys, kedge
last = int(sys.argv[1])
with open("log", "a") as log, kedge.Client("ocean") as k:
    if last == 2 or not os.getenv("CONTROL"):
        print("started", file=log, flush=True)
    if (last, os.environ["KEDGE_LAUNCH"]) == (4, "1"):
        os._exit(1)
    with k.load() as saved:
        done = saved.step if saved else 0
    for step in range(done + 1, last + 1):
        print(step, " " * 100_000, file=log)
        k.save(step, {}, required=True)
PY
run_flags+=(--ranks 1 --output log)
run -- python3 ../model.py 2 || no_setup "the first run"
run -- python3 ../model.py 4 || wrong "status $?"
[ "$(xargs <log)" = "started 1 2 3 4" ] || wrong "the log has $(xargs <log)"
control || [ "$(cat log.cut-*)" = $'started\nstarted' ] || wrong "the cuts are $(wc -c log.cut-*)"
right "the cuts have only what the model wrote"
