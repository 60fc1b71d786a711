#!/bin/bash
# A model's logger opens its table of --output as the model starts, and notes whether it is empty. It writes the header with the first row, since only
# then does it know the columns, as is usual with csv.DictWriter. The job runs to step 2, and is extended to step 4. There is no fault.
# Wrong: the second launch's file is empty at the start, so the model writes the header after Kedge's own. It joins the output as a row, with status 0.
# Right (promise 15): the table of an unbroken run, or a refusal. CONTROL=1 leaves --output out.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import csv, sys, kedge
table = open("stats.csv", "a", newline="")
is_new, writer = table.tell() == 0, None
with table, kedge.Client("ocean") as k:
    with k.load() as saved:
        done = saved.step if saved else 0
    for step in range(done + 1, int(sys.argv[1]) + 1):
        row = {"step": step, "energy": step * step}
        if writer is None:
            writer = csv.DictWriter(table, list(row), lineterminator="\n")
            if is_new:
                writer.writeheader()
        writer.writerow(row)
        k.save(step, {}, required=True)
PY
run_flags+=(--ranks 1)
control || run_flags+=(--output stats.csv)
run -- python3 ../model.py 2 || no_setup "the first run"
run -- python3 ../model.py 4; status=$?
[ $status = 70 ] && right "the job is refused"
[ $status = 0 ] || no_setup "the job gave $status"
[ "$(xargs <stats.csv)" = "step,energy 1,1 2,4 3,9 4,16" ] && right "the table has one header"
wrong "status 0, and the table has: $(xargs <stats.csv)"
