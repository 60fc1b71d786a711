#!/bin/bash
# Under umask 077, a model begins its --output with a banner that differs at each launch, as one with a date does. The job runs in two allocations.
# Wrong: the second banner is kept as a cut with mode 777, which every user can read, change and run.
# Right: no cut is more open than its output. With CONTROL=1 the banner is always the same.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, sys, kedge
with open("run.log", "w") as log:
    print("private settings", "" if os.getenv("CONTROL") else sys.argv[1], file=log, flush=True)
    with kedge.Client("ocean") as k:
        with k.load():
            pass
        print(sys.argv[1], file=log)
        k.save(int(sys.argv[1]), {}, required=True)
        k.wait()
PY
umask 077
job() { run --ranks 1 --max-failures 1 --output run.log -- python3 ../model.py "$1"; }
job 1 && job 2 && [ "$(stat -c %a run.log)" = 600 ] || no_setup "the allocations"
open=$(find . -maxdepth 1 -name 'run.log.cut-*' -perm /077 -printf '%f has mode %m ')
[ -z "$open" ] || wrong "the output has mode 600, and $open"
right "no cut is more open than the output"
