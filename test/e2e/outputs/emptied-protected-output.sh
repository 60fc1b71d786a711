#!/bin/bash
# A model gives its statistics file to Kedge, but a start-up routine has first begun the file anew under its own name. There is no --output.
# The job is killed between two checkpoints and before a restore. It finishes, its store is moved, and it is extended by a run that never calls kedge_close.
# Wrong: the rows are gone, and the restore is refused. Right: the file is that of an unbroken run. With CONTROL=1 the model leaves the name alone.
. "$(dirname "$0")/../../lib/lib.sh" run statistics
build statistics.c
export HOW=emptied; control && HOW=path
run --ranks 2 --max-failures 4 -- ../model 20 12 0 || wrong "status $?"
has_rows 20 stats.000{0,1}; hides_nothing
mv "$S" "$T/moved"; run_flags[1]=$T/moved
NO_CLOSE=1 run --ranks 2 -- ../model 30 # which is no clean end
has_rows 30 stats.000{0,1}; hides_nothing
right "the files are those of an unbroken run"
