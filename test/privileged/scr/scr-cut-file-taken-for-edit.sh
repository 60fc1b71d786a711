#!/bin/bash
# An SCR job with the default settings takes a checkpoint, which becomes durable. The file system then loses the end of one rank's file at
# its own path, and keeps its modification time, as after a server's crash. Nobody has edited it.
# Wrong: the restart takes the damage for the user's edit, and reads the stump, though Kedge has the whole file.
# Right ("once Kedge has put back any that are missing or damaged"): both ranks read what they wrote.
# CONTROL=1 damages the file without changing its size.
. "$(dirname "$0")/../../lib/lib.sh" scr-steps
must restart state checkpoint 123456 state
touch -r state.1 ../time
if control; then flip state.1 4; else truncate -s 3 state.1; fi
touch -r ../time state.1
scr restart state
[ "$(got)" = "123456 123456" ] && right "both ranks read what they wrote"
wrong "the ranks wrote 123456, and the restart read: $(got)"
