#!/bin/bash
# An export of a watched job comes from someone else, and is imported. Its list of files has a link, r.1/l, to a directory
# outside the job's, and a file named r.1/../r.1/l/../profile. The name matches --watch 'r.{step}' once it is cleaned, but the
# restore renames to it as it is written, through the link. So it replaces a file outside the watched directory, with
# bytes and a mode that the checkpoint chooses, and keeps no copy of what was there.
# Right (promises 8, 10 and 14): the import or the restore refuses, or writes only under r.1. CONTROL=1 names it r.1/profile,
# has no link, and must be restored.
. "$(dirname "$0")/../../lib/lib.sh" pair
mkdir -p home/sub work given/rank0/regions; echo mine >home/profile
name=r.1/../r.1/l/../profile; [ -z "$CONTROL" ] || name=r.1/profile
python3 - "$T/home/sub" $name <<'END' || no_setup "no export"
import json, os, sys
target, name = sys.argv[1:]
def put(path, text):
    os.makedirs(os.path.dirname(path), exist_ok=True); open(path, "w").write(text)
slices = []
for path, text, mode in ("r.1/a", "restart\n", 0o644), ("r.1/l", target, 1 << 27 | 0o777), (name, "theirs\n", 0o755):
    if path == "r.1/l" and os.environ.get("CONTROL"): continue
    put("given/rank0/files/" + path.replace("../", "%2E%2E/"), text)
    slices.append(dict(path=path, offset=0, length=len(text), bytes=len(text), shared=True, mode=mode, modified_ns=0))
put("given/rank0/regions/kedge-watch.json", json.dumps(dict(version=2, patterns=dict(restart=["r.{step}"]), step=1, label="1", slices=slices, lengths={})))
put("given/checkpoint.json", json.dumps(dict(version=1, id=1, step=1, job="job", ranks=1)))
END
pair_up || no_setup "no agents"
{ op import given && (cd work && timeout -k 5 110 "$K" run --dir "$T/k" --ranks 1 --max-failures 1 --watch 'r.{step}' -- true); } >said 2>&1; rc=$?
cat said; ls -lR work home
[ "$(cat home/profile)" = mine ] || wrong "the restore replaced a file outside the watched directory; it now holds: $(cat home/profile)"
[ $rc -lt 124 ] && ! grep -q '^panic' said || wrong "the import or the restore hung or crashed (status $rc)"
[ -z "$CONTROL" ] || [ "$(cat work/r.1/profile)" = theirs ] || wrong "a plain name is not restored"
right "the file outside is untouched"
