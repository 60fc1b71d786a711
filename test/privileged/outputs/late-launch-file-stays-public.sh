#!/bin/bash
# A model opens a file of --output after its restore. Between two runs its owner closes that file to others with `chmod 600`. Another user looks during the second run.
# Wrong: the launch gets a new file of mode 644 at that name, so every user can read the new rows for as long as the job runs.
# Right (promise 10): rows that are appended to a private file can be read by nobody else. With CONTROL=1 there is no --output.
. "$(dirname "$0")/../../lib/lib.sh"
. "$HERE/../access/users.sh"
cat >../model.py <<'PY'
import os, time, kedge
with kedge.Client("ocean") as k:
    with k.load() as saved:
        step = saved.step + 1 if saved else 1
    rows = open("stats.txt", "a")
    print("row of step", step, file=rows, flush=True)
    k.save(step, {}, required=True)
    k.wait()
    os.mknod(f"saved.{step}")
    while step == 2 and not os.path.exists("../looked"):
        time.sleep(0.05)
PY
flags=(--output stats.txt); control && flags=()
job() { run --ranks 1 "${flags[@]}" -- python3 ../model.py; }
job || no_setup "the first run: $(cat "$T/log")"
mine "chmod 600 stats.txt"
job & second=$!
await test -e saved.2
open=$(exposed "row of step 2")
touch ../looked
wait $second || no_setup "the second run: $(cat "$T/log")"
[ -z "$open" ] && right "no other user can read the new row"
wrong "another user can read $open"
