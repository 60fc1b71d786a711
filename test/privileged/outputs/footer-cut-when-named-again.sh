#!/bin/bash
# At each winter's end a model drops winter.txt, and saves. Its script then adds a line of totals to the finished file. A year later the
# model names that output again. There is no fault and no restore.
# Wrong: to name it again cuts the script's line off. Status 0.
# Right: as in 0.5.0, the file has all that was written to it. With CONTROL=1 the line is added before the drop.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, kedge
with kedge.Client("ocean") as k:
    with k.load():
        pass
    for year in 1, 2, 3:
        with open(k.output_path("winter.txt"), "a") as rows:
            print(year, file=rows)
        if os.getenv("CONTROL"):
            os.system("echo total >>winter.txt")
        k.drop("winter.txt")
        k.save(year, {}, required=True)
        k.wait()
        if not os.getenv("CONTROL"):
            os.system("echo total >>winter.txt")
PY
run --ranks 1 --max-failures 1 -- python3 ../model.py || no_setup "the job"
[ "$(xargs <winter.txt)" = "1 total 2 total 3 total" ] && right "the file has every line"
wrong "the job ended with 0, and the file has: $(xargs <winter.txt); beside it are $(echo winter.txt.*)"
