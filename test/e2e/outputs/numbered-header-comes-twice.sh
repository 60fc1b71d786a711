#!/bin/bash
# A model writes a header of text whenever a table of --output is empty. One header lists the probes, a line for each. The other begins with a ruler,
# which also closes each group of rows. The job runs to step 2, and is extended to step 4. There is no fault.
# Wrong: neither first line is taken for a header, so the second launch's files begin empty. Both headers come again among the rows, with status 0.
# Right (promise 15; outputs.md: "a first line of text that is unlike the rows and does not begin with a number"): the tables of an unbroken run, or a refusal.
# CONTROL=1 leaves the first run out.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import sys, kedge
def add(name, header, row):
    with open(name, "a") as table:
        table.write(row if table.tell() else header + row)
with kedge.Client("ocean") as k:
    with k.load() as saved:
        done = saved.step if saved else 0
    for step in range(done + 1, int(sys.argv[1]) + 1):
        add("probes", "# Probe 0 (0.1 0.2)\n# Probe 1 (0.5 0.2)\n# step\n", f"{step}\n")
        add("budget", "-----\nstep\n-----\n", f"{step}\n" + "-----\n" * (step % 2 == 0))
        k.save(step, {}, required=True)
PY
run_flags+=(--ranks 1 --output probes --output budget)
control || run -- python3 ../model.py 2 || no_setup "the first run"
run -- python3 ../model.py 4; status=$?
[ $status = 70 ] && right "the job is refused"
[ $status = 0 ] || no_setup "the job gave $status"
[ "$(grep -c step probes budget | xargs)" = "probes:1 budget:1" ] && right "each table has one header"
wrong "status 0, and the tables have this many headers: $(grep -c step probes budget | xargs)"
