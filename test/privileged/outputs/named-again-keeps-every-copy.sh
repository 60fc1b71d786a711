#!/bin/bash
# At each of 40 steps a model names its output, adds 100 KB, drops it, and saves. The job runs under `kedge run`, on a file system that
# is not a local disk, for which FUSE stands in. There is no fault.
# Wrong: each naming leaves a whole copy in NAME.kedge-old, so an output of 4 MB takes 80 MB, even after the job has ended.
# Right (outputs.md: "Each output is stored twice"): it takes at most four times its size. With CONTROL=1 the model drops it only at the end.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts run
cat >../model.py <<'PY'
import os, kedge
with kedge.Client("ocean") as k:
    with k.load():
        pass
    for step in range(1, 41):
        with open(k.output_path("profiles.bin"), "ab") as rows:
            rows.write(os.urandom(100_000))
        if step == 40 or not os.getenv("CONTROL"):
            k.drop("profiles.bin")
        k.save(step, {}, required=True)
        k.wait()
PY
build faultyfs.c faultyfs
mkdir "$T/view"
(cd "$T" && exec ./faultyfs job view 2>/dev/null) &
first_at_exit 'umount -l "$T/view"'
await mountpoint -q "$T/view"
(cd "$T/view" && run --ranks 1 -- python3 "$T/model.py") && [ "$(stat -c %s profiles.bin)" = 4000000 ] || no_setup "the job"
taken=$(du -sm . | cut -f1)
((taken <= 16)) && right "the output of 4 MB takes $taken MiB"
wrong "the output of 4 MB takes $taken MiB, with $(ls profiles.bin.kedge-old | wc -l) copies in profiles.bin.kedge-old"
