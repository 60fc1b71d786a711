#!/bin/bash
# An SCR program with the default settings keeps a copy of its input "settings" in each checkpoint's directory, for the record. During its
# restart it routes the input itself, by its right path from the working directory. The user has changed that file between two runs.
# Wrong: the route leads to the checkpoint's old copy, so the job silently goes on with the old settings. The real library gives the file
# that was named, if it exists, and guesses only otherwise.
# Right: the program reads the file that it named, or the route fails. CONTROL=1 gives the copy another name.
. "$(dirname "$0")/../../lib/lib.sh" connector
build scr_more.c
cluster up --nodes 2 --racks 2 --plain-store
copy=settings
control && copy=settings-used
echo viscosity=1 >settings
job settings 2 $copy || no_setup "the first run"
echo viscosity=2 >settings
job settings 3 $copy | tee ../said
grep -q 'step 2 viscosity=1' ../said && wrong "the file has viscosity=2, and the restart read viscosity=1"
grep -q 'step 2 viscosity=2' ../said && right "it read the file that it named"
grep -q 'failed: .*"settings"' ../said && right "the route failed"
no_setup "the second run"
