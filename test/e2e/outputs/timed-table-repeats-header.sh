#!/bin/bash
# After its load, a Python model opens its table of --output with "w", and writes a header if the table did not exist. Its script looks at the table first, and each row has the time of day.
# The job runs to step 2, and is extended to step 4. There is no fault.
# Wrong: the rows may have been copied, so Kedge launches the model again without them. It then writes a second header, with status 0.
# Right (promise 15): the table of an unbroken run, or a status that is not 0. With CONTROL=1 the script does not look.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import kedge, os, time
with kedge.Client("job") as k:
    with k.load() as saved: first = 3 if saved else 1
    existed = os.path.exists("rain")
    with open("rain", "w") as rain:
        print(*([] if existed else ["step"]), *(f"{step} {time.time()}" for step in (first, first + 1)), sep="\n", file=rain)
    k.save(first + 1, {}, required=True)
PY
job() { run --ranks 1 --output rain -- sh -c '[ -n "$CONTROL" ] || tail -n 1 rain >/dev/null 2>&1; exec python3 ../model.py'; }
job || no_setup "the first run"
job || right "the job is refused"
[ "$(cut -d' ' -f1 rain | xargs)" = "step 1 2 3 4" ] || wrong "status 0, and the table has: $(xargs <rain)"
right "the table has one header"
