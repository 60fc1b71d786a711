#!/bin/bash
# A model opens its file of --output for each row, and writes a header first if the file is missing or empty, as is usual with pandas. It is killed twice.
# It is also tried with a start-up that empties the file, and with no header and a first row that begins the file anew.
# Wrong: each launch's file begins empty, so the header comes three times, with status 0.
# Right (promise 15): the file of an unbroken run. CONTROL=1 has no kill.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, sys, kedge
how, mode = sys.argv[1], "w" if sys.argv[1] == "anew" else "a"
if how == "emptied": open("rows", "w").close()
with kedge.Client("ocean") as k:
    with k.load() as saved:
        step = saved.step if saved else 0
    for step in range(step + 1, 8):
        header = how != "anew" and not (os.path.exists("rows") and os.path.getsize("rows"))
        with open("rows", mode) as rows:
            print("step\n" * header + str(step), file=rows)
        mode = "a"
        if step % 2 == 0:
            k.save(step, {}, required=True)
            k.wait()
        if (os.environ["KEDGE_LAUNCH"], step) in (("1", 3), ("2", 7)) and not os.getenv("CONTROL"):
            os.kill(os.getpid(), 9)
PY
for how in missing emptied anew; do
  mkdir "$T/$how"; cd "$T/$how"; new_store "$T/$how.store"; run_flags[1]=$T/$how.store
  run --ranks 1 --output rows -- python3 ../model.py $how; status=$?
  [ "$status $(xargs <rows)" = "0 $([ $how = anew ] || echo 'step ')1 2 3 4 5 6 7" ] || wrong "$how: status $status, and the output has: $(xargs <rows)"
done
right "the header and each step are there once"
