#!/bin/bash
# After its load, a model writes a header if its table of --output is empty. The header lists the probes, a line for each.
# The first row is due in step 3. The job runs to step 2, and is extended to step 4. There is no fault.
# Wrong: with no numbers under it yet, the list is not taken for a header, so it comes twice, with status 0.
# Right (promise 15; outputs.md): the table of an unbroken run, or a refusal. CONTROL=1 lets the first run write a row.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import sys, kedge
with kedge.Client("ocean") as k:
    with k.load() as saved:
        done = saved.step if saved else 0
    with open("probes", "a") as table:
        if not table.tell():
            table.write("# Probe 0 (0.1 0.2)\n# Probe 1 (0.5 0.2)\n# step\n")
        for step in range(done + 1, int(sys.argv[1]) + 1):
            table.write(f"{step}\n" * (step > 2))
            k.save(step, {}, required=True)
PY
run_flags+=(--ranks 1 --output probes)
first=2; control && first=3
run -- python3 ../model.py $first || no_setup "the first run"
run -- python3 ../model.py 4; status=$?
[ $status = 70 ] && right "the job is refused"
[ $status = 0 ] || no_setup "the job gave $status"
[ "$(grep -c step probes)" = 1 ] && right "the table has one header"
wrong "status 0, and the table has $(xargs <probes)"
