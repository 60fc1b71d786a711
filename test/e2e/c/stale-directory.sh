#!/bin/bash
# A checkpoint call of step 100 fails, since a file that was asked for is missing. At step 200 the program asks for its directory
# "restart" again, and writes only one of the two files. The other, of step 100, is saved as part of step 200, and restored beside it.
# For a file that is asked for by name, Kedge deletes what the failed call left; for a directory it does not.
# Right (promise 3; kedge.h: "the files written since the last call"): step 200 has its own file alone, or its call fails. CONTROL=1: the first call succeeds.
. "$(dirname "$0")/../../lib/lib.sh" local
cluster up --nodes 2 --racks 2
cat >prog.py <<'END'
import os, kedge
with kedge.Client("model") as k:
    with k.load():
        pass
    for step, names in (100, ["ocean", "ice"]), (200, ["ocean"]):
        folder = k.write_path("restart")
        folder.mkdir(exist_ok=True)
        for name in names:
            (folder / name).write_text(f"step {step}")
        if step == 100 and os.environ.get("CONTROL") != "1":
            k.write_path("forgotten")
        try:
            k.save(step, {}, required=True)
            k.wait()
        except kedge.Error as error:
            print(f"call {step} failed: {error}")
    with k.load() as saved:
        pass
    print("restored", saved and saved.step, saved and {f.name: f.read_text() for f in k.read_path("restart").iterdir()})
END
on /usr/bin/python3 prog.py >log 2>&1 || no_setup "$(cat log)"
[ "$(tail -1 log)" = "restored 200 {'ocean': 'step 200'}" ] && right "$(tail -1 log)"
[ "$CONTROL" != 1 ] && grep -q '^call 200 failed' log && [ "$(tail -1 log)" = "restored None None" ] && right "$(grep '^call 200' log)"
wrong "$(tail -1 log)"
