#!/bin/bash
# With SCR_CACHE_BYPASS=1, checkpoints route ../restart, outside the prefix. The user copies the job and its store at checkpoint one, and the
# first job goes on to two. SCR_Init in the copy takes one's files out of the FIRST job's .kedge-kept, and sweeps that job's only files of two away.
# Right (docs/reference/veloc-scr.md, "a copy may not write the first job's paths"): the first job keeps its files. CONTROL=1 keeps them below the prefix.
. "$(dirname "$0")/../../lib/lib.sh" scr-steps
export SCR_CACHE_BYPASS=1
dir=../restart; control && dir=restart
mkdir -p first/work && cd first/work || exit 2
must restart $dir//one checkpoint one $dir//one
cluster down
mkdir -m 700 "$T/k2" && cp -a "$T/k/store" "$T/k2/" && cp -a "$T/run/first" "$T/run/copy" || exit 2
cluster up --nodes 2 --racks 2 --plain-store
must restart $dir//one checkpoint two $dir//two
cluster down
before=$(find "$T/run/first" -type f | sort)
cd "$T/run/copy/work" || exit 2
"$K" local up --dir "$T/k2" --nodes 2 --racks 2 --plain-store >/dev/null || no_setup "the copy's cluster did not start"
timeout -k 5 110 mpirun -n 2 "$K" local exec --dir "$T/k2" -- "$T/model" restart $dir//one
diff <(echo "$before") <(find "$T/run/first" -type f | sort) || wrong "the copy moved the first job's files"
right "the first job has its files"
