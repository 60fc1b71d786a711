#!/bin/bash
# A program with one fixed name renames its last version into place, and exits. Its script at once moves that file to the results.
# Wrong: Kedge has heard of that rename, but finds no file, and says nothing. The job ends with 0, and its checkpoint is the version before.
# Right (promises 13 and 14): the last version is durable, or the status is not 0. CONTROL=1 copies the file.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'M'
import os
def save(text):
    with open("new", "w") as f: f.write(text)
    os.rename("new", "state")
save("early"), os.system("sh ../await 1"), save("final")
os.system("cp state result") if os.environ.get("CONTROL") else os.rename("state", "result")
M
run --watch state --start-from none --check 5 -- python3 ../model.py || right "the job ended with $?"
run --watch state --start-from none --check 5 -- true || no_setup "the second run"
[ "$(cat state)" = final ] && right "the last version is durable"
wrong "status 0, and the durable checkpoint has the $(cat state) version"
