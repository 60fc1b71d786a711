#!/bin/bash
# A model has one output for each season. At a season's end it closes and drops that output, and a year later it names it again and
# appends to it. The job runs once unbroken, and once with a kill after the save of step 3, when winter.txt is not an output.
# Wrong: the unbroken run keeps the first winter's rows, and the resumed run begins the file anew without them. No call fails.
# Right (promise 15): both runs leave the same winter.txt, or Kedge refuses to name it again. CONTROL=1 leaves the kill out.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'PY'
import os, sys, kedge
def season(step): return ("winter.txt", "summer.txt")[(step - 1) // 2 % 2]
with kedge.Client("ocean") as k:
    found = k.probe()
    step = found.step if found else 0
    name = season(max(step, 1))
    path = k.output_path(name)
    with k.load():
        pass
    while step < 6:
        step += 1
        if season(step) != name:
            k.drop(name)
            path = k.output_path(name := season(step))
        with open(path, "a") as rows:
            print(step, file=rows)
        k.save(step, {}, required=True)
        k.wait()
        if step == int(sys.argv[1]):
            os.kill(os.getpid(), 9)
PY
mkdir unbroken resumed
C=$T/a; cluster up --nodes 2 --racks 2
if ! (cd unbroken && on python3 ../model.py 0) >log 2>&1; then
  grep -q 'kedge.*Error.*winter.txt' log && [ "$(xargs <unbroken/winter.txt)" = "1 2" ] && right "the name was refused"
  no_setup "the unbroken run: $(cat log)"
fi
C=$T/k; cluster up --nodes 2 --racks 2
if ! control; then
  (cd resumed && on python3 ../model.py 3) >log 2>&1
  [[ " $(steps saved) $(steps durable) " == *" 3 "* ]] || no_setup "the killed run: $(cat log)"
fi
(cd resumed && on python3 ../model.py 0) >log 2>&1 || wrong "the job cannot resume: $(tail -n 1 log)"
cmp -s {unbroken,resumed}/winter.txt && right "both have the steps $(xargs <resumed/winter.txt)"
wrong "winter.txt has the steps $(xargs <unbroken/winter.txt) after the unbroken run, and $(xargs <resumed/winter.txt) after the resumed one"
