#!/bin/bash
# A VeloC program routes the same file at each version, and one rank dies during a checkpoint. The job is then taken up from `persistent`
# with an empty store. Rank 0's link for version 2 leads to version 3's file, which passes for unchanged since both were made in one
# tick of the file system's clock: Kedge links a version in the very call that copies the next. So the ranks start at different steps.
# The files are in /dev/shm, where the syncs between the two take no time. It tries up to twelve times.
# Right (promise 3): one version on all ranks, or none. CONTROL=1 gives each version its own file.
# Takes about 50 s.
. "$(dirname "$0")/../../lib/lib.sh" local
how=same; control && how=numbered
build veloc-persistent-same-tick.c
files=$(mktemp -d /dev/shm/case.XXXXXX) || exit 2
at_exit 'rm -rf "$files"'
afresh() { "$K" local down --dir "$T/k" >/dev/null 2>&1; rm -rf "$T/k"; cluster up --nodes 2 --racks 2; }
for try in $(seq 12); do
  mkdir "$files/$try" && cd "$files/$try" || exit 2
  printf 'persistent = persistent\nmode = async\n' >veloc.cfg
  afresh
  ranks 2 "$T/model" $how >log 2>&1
  [ -e rank0.done ] || no_setup "$(cat log)"
  afresh
  ranks 2 "$T/model" resume >log 2>&1
  grep ^rank log || no_setup "$(cat log)"
  awk '/^rank/ && $4 > 0 && $4 != $6 { bad = 1 } END { exit !bad }' log && wrong "a rank was given another version's file, with no error"
  control && break
done
right "no rank read another version's file"
