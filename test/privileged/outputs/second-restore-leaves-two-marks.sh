#!/bin/bash
# At each step, one of two ranks names the output "gauge", adds a row, and drops it. Rank 0 does so for step 1, which is saved, and for step 2.
# The model then goes back to step 1 by a second load, and rank 1 writes steps 2 and 3, which are saved. A second run only restores. There is no fault.
# Wrong: both ranks hold the mark of step 2 as theirs alone, so that restore cuts the saved row of step 3. The job ends with 0.
# Right (promise 15; outputs.md: "Another rank may do so after a restore"): the file has its three steps. With CONTROL=1 rank 0 writes no row of step 2.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, time, kedge
rank = int(os.environ["KEDGE_RANK"])
def barrier(name):
    open(f"../{name}.{rank}", "w").close()
    while not os.path.exists(f"../{name}.{1 - rank}"):
        time.sleep(0.02)
def load():
    with k.load() as saved:
        return saved.step if saved else 0
def add(step, writer):
    barrier(f"before-{step}-{writer}")
    if rank == writer:
        with open(k.output_path("gauge"), "a") as rows:
            print(step, file=rows)
        k.drop("gauge")
    barrier(f"after-{step}-{writer}")
def save(step):
    k.save(step, {}, required=True)
    k.wait()
with kedge.Client("ocean") as k:
    if not load():
        add(1, 0), save(1)
        if not os.getenv("CONTROL"):
            add(2, 0)
        load()
        add(2, 1), save(2)
        add(3, 1), save(3)
PY
job() { run --ranks 2 --no-retry 1 -- python3 ../model.py; }
job 2>../log || { grep -q 'another rank had finished' ../log && right "rank 1 is refused"; no_setup "the first run: $(cat ../log)"; }
[ "$(xargs <gauge)" = "1 2 3" ] || wrong "the first run left $(xargs <gauge)"
job || wrong "the second run gave $?"
[ "$(xargs <gauge)" = "1 2 3" ] && right "the file has its saved rows"
wrong "step 3 is durable, but after its restore the file has only $(xargs <gauge)"
