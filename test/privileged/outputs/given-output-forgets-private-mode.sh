#!/bin/bash
# Before a job's first run, its owner makes the output an empty file of mode 600. The model appends to it, under `kedge run --output`.
# Wrong: the output takes the mode of the launch's own new file, 644, so every user can read its rows.
# Right (promise 10; "The run's file and the cuts have the output's group, mode and ACL"): it stays private. With CONTROL=1 there is no --output.
. "$(dirname "$0")/../../lib/lib.sh"
. "$HERE/../access/users.sh"
cat >../model.py <<'PY'
import kedge
with open("stats.txt", "a") as rows, kedge.Client("ocean") as k:
    with k.load():
        pass
    for step in 1, 2:
        print("private row", step, file=rows)
        k.save(step, {}, required=True)
PY
mine "install -m 600 /dev/null stats.txt"
flags=(--output stats.txt); control && flags=()
run --ranks 1 "${flags[@]}" -- python3 ../model.py && [ "$(wc -l <stats.txt)" = 2 ] || no_setup "the job: $(cat "$T/log")"
open=$(exposed "private row")
[ -z "$open" ] && right "no other user can read a row"
wrong "another user can read $open"
