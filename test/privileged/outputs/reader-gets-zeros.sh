#!/bin/bash
# A slow copy of a finished output begins. Before it has read anything, the job is resumed twice.
# Wrong: the second restore punches a hole in the file that the reader has open, so the copy succeeds with zeros for saved rows.
# Right (promise 15): the reader gets the rows that the file had when it was opened. With CONTROL=1 the job is resumed once.
. "$(dirname "$0")/../../lib/lib.sh" local
cluster up --nodes 2 --racks 2
cat >model.py <<'PY'
import kedge
with kedge.Client("ocean") as k:
    path = k.output_path("gauges.txt")
    with k.load() as saved:
        step = saved.step + 1 if saved else 1
    with open(path, "a") as gauges:
        gauges.writelines(f"{step} {gauge}\n" for gauge in range(50000))
    k.save(step, {}, required=True)
    k.wait()
PY
leg() { on python3 model.py >log 2>&1 3<&- || no_setup "a run: $(cat log)"; }
leg
cp gauges.txt expected
exec 3<gauges.txt
leg
control || leg
cat <&3 >copied || right "the reader was told of an error"
cmp -s -n "$(wc -c <expected)" expected copied && right "the reader got the saved rows"
wrong "$(tr -dc '\0' <copied | wc -c) of the copy's $(wc -c <copied) bytes are zeros"
