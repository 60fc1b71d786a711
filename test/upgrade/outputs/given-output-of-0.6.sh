#!/bin/bash
# OLD is release 0.6.0. A model has two files of --output. It appends to a table that has a header, and makes a log anew with "x" after each load.
# The old release runs it to step 2, and extends it, which teaches it that the log must begin empty. It is killed with `kedge run` after step 3.
# Wrong: the new release misreads the launch's files and notes that the old one has left.
# Right (promise 15): it finishes in one launch, and both files are an unbroken run's.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, signal, sys, kedge
with kedge.Client("ocean") as k:
    with k.load() as saved:
        done = saved.step if saved else 0
    with open("table", "a") as table, open("log", "x") as log:
        for step in range(done + 1, int(sys.argv[1]) + 1):
            print("step\n" * (not table.tell()) + str(step), file=table, flush=True)
            print("# ocean\n" * (step == 1) + str(step), file=log, flush=True)
            if sys.argv[1:] == ["5"] and step == 4:
                os.kill(int(os.environ["KEDGE_STARTER"].split("@")[0]), signal.SIGKILL)
                os._exit(1)
            k.save(step, {}, pin=True)
            k.wait(kedge.Level.DURABLE)
PY
rm -r "$S"; K=$OLD/bin/kedge new_store
run_flags+=(--ranks 1 --output table --output log)
old() { K=$OLD/bin/kedge PYTHONPATH=$OLD/share/kedge/python run -- python3 ../model.py "$@"; }
old 2 || no_setup "the first run"
old 5
[ -L log.kedge-bare ] && [ "$(head -1 table)" = "step " ] || no_setup "the old release has left $(ls -A)"
run --max-failures 1 -- python3 ../model.py 6 2>../log || wrong "status $?: $(cat ../log)"
! grep 'launch 2' ../log || wrong "$(cat ../log)"
[ "$(xargs <table), $(xargs <log)" = "step 1 2 3 4 5 6, # ocean 1 2 3 4 5 6" ] || wrong "the files have $(xargs <table), and $(xargs <log)"
right "the job went on"
