#!/bin/bash
# At each odd step a model of one rank names its output, adds a record of 20 KB, and drops it. It saves at every step.
# Step 1 is durable, and the store is too slow for the later ones. After step 3 all nodes are lost, and the job resumes from step 1.
# Wrong: the restore does not cut the output, and the lost record is taken for the user's own. The job ends with 0, and has step 3 twice.
# Right (promise 15): the output has each record once. CONTROL=1 leaves out the loss of the nodes.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'PY'
import os, sys, kedge
with kedge.Client("ocean") as k:
    with k.load() as saved:
        done, state = (saved.step, saved["state"]) if saved else (0, b"")
    print("from step", done)
    for step in range(done + 1, int(sys.argv[1]) + 1):
        if step % 2:
            with open(k.output_path("profiles.txt"), "a") as rows:
                print(step, "0.0 " * 5000, file=rows)
            k.drop("profiles.txt")
        k.save(step, {"state": os.urandom(1 if step == 1 else 32 << 20)}, required=True)
        k.wait(kedge.Level.DURABLE if step == 1 else kedge.Level.SAVED)
PY
cluster up --nodes 2 --racks 2 -- --drain-rate 100KB/s
mkdir job; cd job
on python3 ../model.py 3 || no_setup "the first run"
if ! control; then
  cluster kill --wipe rack0 rack1
  cluster down
  cluster up --nodes 2 --racks 2 -- --restore-wait 1s
fi
on python3 ../model.py 5 >../second; status=$?
control || grep -q "from step 1" ../second || no_setup "the restore: $(cat ../second)"
records=$(cut -d' ' -f1 profiles.txt | xargs)
[ $status = 0 ] && [ "$records" = "1 3 5" ] && right "the output has each record once"
wrong "status $status, and the output has the records $records"
