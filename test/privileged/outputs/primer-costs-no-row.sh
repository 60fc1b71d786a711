#!/bin/bash
# Models of many habits write a table of --output that has a header. Each job runs to step 2, and is extended to step 4, with or without a further save.
# Wrong: the saved rows with which the second launch's file begins cost a row, give a second header, or stop the job.
# Right (promise 15): the table of an unbroken run. Only a model that insists on a new file may need the command that the job names.
# CONTROL=1 leaves the first run out.
. "$(dirname "$0")/../../lib/lib.sh" run
. "$HERE/advice.sh.inc"
cat >../model.py <<'PY'
import os, sys, kedge
how, last, saved_last = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
header, end = "rain", "\r\n" if how == "csv" else "\n"
with kedge.Client("ocean") as k:
    with k.load() as saved:
        done = saved.step if saved else 0
    if done and os.environ["KEDGE_LAUNCH"] == "1":
        if how == "killed": os.kill(os.getpid(), 9)
        if how == "fails": sys.exit(3)
    if how.startswith("trims") and os.path.exists("rows"):
        lines = open("rows").readlines()
        with open("new" if how == "trims-by-rename" else "rows", "w") as rows:
            rows.writelines([header + end] + lines[1:] if how == "trims-own-header" else lines)
        os.replace(rows.name, "rows")
    for step in range(done + 1, last + 1):
        first = step == done + 1
        if first and how == "deletes" and os.path.exists("rows"): os.remove("rows")
        with open("rows", how if first and how in "wx" else "a") as rows:
            if step == 1 or (how in ("once", "csv", "killed", "fails") and not rows.tell()):
                print(header, end=end, file=rows)
            print(0.0, end=end, file=rows)
        if step <= saved_last:
            k.save(step, {}, required=True)
PY
for how in once csv killed fails w x deletes trims trims-by-rename trims-own-header; do
  for saved in 2 4; do
    mkdir "$T/$how$saved"; cd "$T/$how$saved"; new_store "$PWD.store"; run_flags=(--store "$PWD.store" --agent "--dir $PWD.disk" --ranks 1 --output rows)
    control || run -- python3 ../model.py $how 2 2 || no_setup "$how: the first run"
    run -- python3 ../model.py $how 4 $saved 2>../log; status=$?
    if [ "$how $status" = "x 70" ] && follow_advice ../log; then run -- python3 ../model.py $how 4 $saved; status=$?; fi
    [ "$status $(tr -d '\r' <rows | tr '\n' ,)" = "0 rain,0.0,0.0,0.0,0.0," ] || wrong "$how, saved to $saved: status $status, the table $(xargs <rows), and $(tail -5 ../log)"
  done
done
right "each table has its header and its four rows"
