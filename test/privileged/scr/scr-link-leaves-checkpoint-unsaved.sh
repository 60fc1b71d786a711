#!/bin/bash
# An SCR job with the default settings and no shared file. Each rank's directory in a checkpoint has its state, and a symbolic link to the mesh.
# The checkpoints are listed as durable. A purge then takes them from their own paths.
# Wrong: for that one link, Kedge has saved none of the files, and told the job nothing. The work is gone.
# Right: the files are put back, or the checkpoints were refused. CONTROL=1 leaves out the link.
. "$(dirname "$0")/../../lib/lib.sh" connector
build scr_more.c
cluster up --nodes 2 --racks 2 --plain-store
echo mesh >mesh
habit='link'
control && habit=plain
job $habit 2 || { [ -z "$(kept id)" ] && right "the checkpoints were refused"; no_setup "the first run"; }
on "$K" list
listed=$(kept state)
rm -r step1 step2
job $habit 3 | tee ../said
[ "$(starts ../said)" = "2 2" ] && right "both ranks resumed from step 2"
wrong "the checkpoints were $listed, and the job cannot restart: $(grep -m1 kedge: ../said)"
