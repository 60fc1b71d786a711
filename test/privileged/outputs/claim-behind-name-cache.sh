#!/bin/bash
# The outputs are on a file system whose clients remember a missing name, as dfuse does; here for 20 s. Each launch, and `kedge run`, has a client of its own.
# A node is cut off from the job, but its rank runs on. The spare has looked for the output's names before they were made.
# Wrong: the old rank's cache hides the sign that it has been replaced, and it appends among the new launch's lines. The job exits with 0.
# Right: the output has what each launch saved, and no line of launch 1. CONTROL=1 caches nothing.
# Needs: libfuse3-dev fuse3 pkg-config
. "$(dirname "$0")/../../lib/lib.sh" own-mounts hosts
build logger.c; build sitefs.c sitefs
first_at_exit 'umount -l "$T"/view?'
for view in "$T"/view{0,1,2}; do
  mkdir "$view"
  ABSENT=$(control || echo 20) "$T/sitefs" "$T/job" "$view" &
  await mountpoint -q "$view"
done
ls ../view2/{history,.history.kedge,.history.kedge-aside} 2>/dev/null
(cd ../view0 && run -- env GATES="$T" sh -c 'cd "$GATES/view$KEDGE_LAUNCH" && exec ../model') >../log 2>&1 </dev/null & job=$!
within 120 test -s ../tries-1 || no_setup "$(cat ../log)"
mkdir "$G/h5"
for pid in $(<"$G/h2/cgroup.procs"); do [ "$(readlink "/proc/$pid/exe")" != "$T/model" ] || echo "$pid" >"$G/h5/cgroup.procs"; done
echo FROZEN >"$G/h2/freezer.state" # nothing reaches the rank, but it runs
within 120 test -s ../tries-2 || no_setup "$(cat ../log)"
tries=$(wc -l <../tries-1)
has_tried_again() { [ "$(wc -l <../tries-1)" -gt $((tries + 10)) ]; }
await has_tried_again
touch ../enough; echo THAWED >"$G/h2/freezer.state"
wait $job; rc=$?; cat ../log
[ "$rc $(head -2 history | xargs) $(tail -n +3 history | sort -u | xargs)" = "0 saved saved 2" ] && right "the old launch has no line among the new one's"
wrong "status $rc, with $(grep -c 1 history) lines of the old launch, and $(grep -c saved history) of the 2 that were saved"
