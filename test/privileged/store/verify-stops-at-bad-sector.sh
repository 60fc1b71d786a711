#!/bin/bash
# A job is over, and its store has rotted: a byte has changed in the pin of step 10, and a file of step 20 has a bad sector, so that reading it gives EIO.
# The operator runs `kedge verify`, with no agents.
# Wrong: it reads the pin and finds the damage, but then stops at the bad sector with status 1. It neither prints nor records the damage, so the pin stays durable.
# Right (`kedge verify --help`, promise 2): it names both, exits with 7, and no longer calls the pin durable.
# With CONTROL=1 there is no bad sector.
# Needs: strace.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank
run -- ../rank p10 20 durable 30 || no_setup "the run fails"
file_of() { echo "$S/checkpoints/$(id_of "$1")"-*/*/*.bundle; }
flip "$(file_of 10)" 5000
fault=(strace -f -o /dev/null -P "$(file_of 20)" -e 'inject=/^p?read:error=EIO')
control && fault=()
"${fault[@]}" "$K" verify --store "$S" >said 2>&1; status=$?
cat said
grep -q "checkpoint $(id_of 10), bundle" said && [ $status = 7 ] && right "status 7, and the pin's damage is named"
wrong "status $status, no word of the pin's damage, and steps $(steps durable) are called durable"
