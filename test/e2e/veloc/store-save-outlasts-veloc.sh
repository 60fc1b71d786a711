#!/bin/bash
# A VeloC program (SCR shares the code) runs in one rack, so each save takes a whole drain: 13 s here, where the library's limit is cut from an hour to 6 s.
# Wrong: its wait for the save fails, though the store takes bytes all the time.
# Right: the version is saved. With CONTROL=1 the store is fast.
. "$(dirname "$0")/../../lib/lib.sh" connector
build veloc_slow_store.c
slow=(--drain-rate 600KB/s); control && slow=()
cluster up --nodes 2 --racks 1 -- "${slow[@]}"
job save 1 >said || wrong "the program failed: $(cat said)"
right "$(cat said)"
