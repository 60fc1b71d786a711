#!/bin/bash
# Each set is a directory with a state file and a directory of icebergs, which is empty while there are none. The job runs to step 3.
# Its next run finds no sets, as on other nodes, so Kedge puts set 3 back.
# Wrong: the set comes back without its empty directory. The program cannot read it, so no launch can resume from any checkpoint.
# Right (promise 3; "a directory stands for all that is in it"): the set is as it was, and the job finishes.
# CONTROL=1 has an iceberg in each set.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'M'
import os, sys
step = int(os.environ["KEDGE_RESTORED_STEP"])
bergs = os.listdir(f"set.{step}/bergs") if step else ["a"] * bool(os.environ.get("CONTROL"))
for step in range(step + 1, int(sys.argv[1]) + 1):
    os.makedirs(f"set.{step}/bergs")
    for name in ["state"] + ["bergs/" + berg for berg in bergs]:
        with open(f"set.{step}/{name}", "w") as f: print(step, file=f)
M
job() { run --max-failures 2 --watch 'set.{step}' --start-from none --check $(control && echo 4 || echo 2) -- python3 ../model.py "$1"; }
job 3 || { [ -z "$(steps durable)" ] && right "refused, and nothing was called durable"; no_setup "the first run"; }
mv set.3 ../was; rm -r set.*
job 5; status=$?
[ $status != 124 ] || no_setup "timed out"
diff -r ../was set.3 >../differences && [ $status = 0 ] && right "the set came back whole"
wrong "status $status, and the restored set differs: $(cat ../differences)"
