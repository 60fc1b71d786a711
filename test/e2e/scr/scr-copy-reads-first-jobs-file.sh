#!/bin/bash
# The user copies an SCR job and its store at step 3, and the first job goes on to step 8. The copy's restart also routes the first job's restart file, as an input.
# Wrong: it gets its own file of step 3 for that name, and nothing is said.
# Right: the route fails, since a model that still has the first job's path for its own state looks the same. With CONTROL=1 the input has another name, and is read.
. "$(dirname "$0")/../../lib/lib.sh" scr-steps
mkdir first && cd first || exit 2
must checkpoint step3 state
cluster down
mkdir -m 700 "$T/k2" && cp -a "$T/k/store" "$T/k2/" && cp -a ../first ../copy || exit 2
in_copy() (C=$T/k2; cd ../copy && "$@")
cluster up --nodes 2 --racks 2 --plain-store
in_copy cluster up --nodes 2 --racks 2 --plain-store
in_copy scr restart ../first/state && [ "$(got)" = "step3 step3" ] || wrong "a file with the checkpoint's bytes is refused"
must restart state checkpoint step8 state output step8 result
input=state; control && input=result
in_copy scr restart state,../first/$input; status=$?
in_copy cluster down
control && [ $status = 0 ] && [ "$(got)" = "step3 step8 step3 step8" ] && right "the copy reads its input"
! control && [ $status != 0 ] && grep -q 'open it without routing' "$T/said" && right "the restart is refused"
wrong "status $status, and the ranks read $(got)"
