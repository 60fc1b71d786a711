#!/bin/bash
# As read-table-repeats-header.sh, but the model has a row only at every second step, so its first checkpoint call comes before a launch's first row. No row has a clock.
# Wrong: the check for a header has no row to compare, and is never made again. Each leg adds a header, with status 0.
# Right (promise 15): one header, or a status that is not 0. With CONTROL=1 each step has a row.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import kedge, os
with kedge.Client("job") as k:
    with k.load() as saved: first = int(saved["step"]) + 1 if saved else 1
    existed = os.path.exists("rain")
    with open("rain", "w") as rain:
        if not existed: print("step", file=rain)
        for step in range(first, first + 4):
            if os.environ.get("CONTROL") or step % 2 == 0: print(step, file=rain)
            k.save(step, {"step": step}, required=True)
PY
job() { run --ranks 1 --output rain -- sh -c 'tail -n 1 rain >/dev/null 2>&1; exec python3 ../model.py'; }
job || no_setup "the first run"
job || right "the job is refused"
[ "$(grep -c step rain)" = 1 ] || wrong "status 0, and the table has: $(xargs <rain)"
right "the table has one header"
