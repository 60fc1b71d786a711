#!/bin/bash
# Each rank of an SCR job runs in a directory of its own, as the components of a coupled model do, and routes a file there. The user moves the job's directory between two runs.
# Wrong: the first rank's directory is now the prefix of all, so the second's file is saved under its full path, and no checkpoint can be read after the move. Release 0.5.0 restarts.
# Right (promise 3): both ranks read the checkpoint. CONTROL=1 leaves the directory where it is.
. "$(dirname "$0")/../../lib/lib.sh" scr-steps
job() { ranks 2 sh -c 'cd part$OMPI_COMM_WORLD_RANK && exec "$@"' _ "$T/model" "$@" 2>&1; }
mkdir -p case/part{0,1}
cd case || no_setup "no directory"
must restart out/state checkpoint one out/state
control || { mv ../case ../moved && cd "$T/run/moved"; } || no_setup "the move"
scr restart out/state
[ "$(got)" = "one one" ] && right "both ranks read the checkpoint"
wrong "the ranks read \"$(got)\": $(grep -m1 'not part of' "$T/said")"
