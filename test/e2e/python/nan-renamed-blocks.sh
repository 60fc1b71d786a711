#!/bin/bash
# The NaN guard goes by the names of regions, not of the array that they are blocks of. A job whose blocks are named after their
# place resumes on another layout and blows up before its first checkpoint. Array "u" goes from no NaNs to all NaNs, but Kedge
# takes those for a new region's mask: no warning, no pin, and every clean checkpoint is deleted.
# Right (promises.md, "A typed array of floats gains NaNs"): step 5 is pinned, and the job goes on. CONTROL=1 calls each block "u".
. "$(dirname "$0")/../../lib/lib.sh" local
cluster up --nodes 2 --racks 2
names=own; [ "$CONTROL" = 1 ] && names=fixed
run() { timeout -s KILL 110 "$K" run --dir "$T/k" --max-failures 1 --ranks "$1" -- /usr/bin/python3 "$HERE/nan-renamed-blocks.py" "$2" $names >log 2>&1; }
run 2 clean || { cat log; exit 2; }
run 3 ruined; rc=$?
sleep 2; "$K" local exec --dir "$T/k" -- "$K" list >list || exit 2
cat list
[ $rc = 0 ] && grep -Eq '^ *[0-9]+ +10 ' list || { cat log; echo "WRONG: the job did not go on to step 10; exit $rc"; exit 1; }
grep -Eq '^ *[0-9]+ +5 ' list && { echo "RIGHT: the last clean checkpoint, of step 5, is kept"; exit 0; }
echo "WRONG: exit $rc, $(grep -c NaN log) warnings, and only steps $(awk 'NR > 1 {print $2}' list | xargs) are left, in which u is all NaN"; exit 1
