#!/bin/bash
# A Python model has an output for each month. It names that by a pathlib.Path, both to output_path and to drop. It runs for a month, and is resumed for another.
# Wrong: drop takes the path in the first run, but raises a TypeError in any run that has loaded a checkpoint. No launch gets past the month's end.
# Right (outputs.md): the resumed run does as the first did. With CONTROL=1 the name is a string.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, pathlib, kedge
with kedge.Client("ocean") as k:
    with k.load() as saved:
        month = saved["month"] + 1 if saved else 1
    name = pathlib.Path("history") / f"month{month}.txt"
    if os.environ.get("CONTROL"):
        name = str(name)
    with open(k.output_path(name), "a") as rows:
        print(month, file=rows)
    k.drop(name)
    k.save(month, {"month": month}, required=True)
PY
job() { run --ranks 1 --max-failures 1 -- python3 ../model.py >../log 2>&1; }
job || no_setup "the first run: $(cat ../log)"
job && [ "$(cat history/month?.txt | xargs)" = "1 2" ] && right "the resumed run finishes its month"
grep TypeError ../log || no_setup "the second run: $(cat ../log)"
wrong "the call that worked in the first run ends the resumed one"
