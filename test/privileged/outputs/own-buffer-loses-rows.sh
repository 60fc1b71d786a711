#!/bin/bash
# A model gathers its rows in a buffer of its own, as Go's bufio.Writer does, and writes them at every third step. It is killed after step 4 is saved.
# Wrong: the job ends with 0, and the row of step 4 is in no file.
# Right (promise 15): it has each row once, or fails. With CONTROL=1 the model empties its buffer before each save.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, kedge
with kedge.Client("model") as k:
    path = k.output_path("rows")
    k.output_flushed("rows")
    with k.load() as saved:
        first = saved["step"] + 1 if saved else 1
    fd, waiting = os.open(path, os.O_WRONLY | os.O_APPEND), b""
    for step in range(first, 7):
        waiting += b"%d\n" % step
        if step % 3 == 0 or os.getenv("CONTROL"):
            waiting = waiting[os.write(fd, waiting) :]
        k.save(step, {"step": step}, required=True)
        k.wait()
        if step == 4:
            os._exit(1)
PY
run --ranks 1 -- python3 ../model.py >../log 2>&1 || right "the job failed: $(cat ../log)"
[ "$(xargs <rows)" = "1 2 3 4 5 6" ] || wrong "the job ended with 0, and has the rows $(xargs <rows)"
