#!/bin/bash
# After its load, a Python model opens two tables of --output with "w". It gives the first a header only if that was empty.
# It has read the second, and copies the saved rows into it in another format. The job is run three times, for two steps each.
# Wrong: the first table gets a header at each run, or the copied rows of the second pass for new ones.
# Right (promise 15): one header, and each step once in both.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'M'
import os, kedge
with kedge.Client("ocean") as k:
    with k.load() as saved: began = saved.step if saved else 0
    is_empty = not os.path.exists("new.txt") or not os.path.getsize("new.txt")
    earlier = open("copied.txt").read().split() if os.path.exists("copied.txt") else []
    with open("new.txt", "w") as new, open("copied.txt", "w") as copied:
        if is_empty: print("step", file=new)
        for row in earlier: print(f"0{row}", file=copied)
        for step in began + 1, began + 2: print(step, file=new); print(step, file=copied)
        k.save(step, {}, required=True)
M
run_flags+=(--ranks 1 --output new.txt --output copied.txt)
for try in 1 2 3; do run -- python3 ../model.py || wrong "run $try has failed"; done
rows=$(cat new.txt copied.txt | xargs)
[ "$rows" = "step 1 2 3 4 5 6 1 2 3 4 5 6" ] && right "one header, and each step once"
wrong "the tables have $rows"
