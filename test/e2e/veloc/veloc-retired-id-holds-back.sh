#!/bin/bash
# Two VELOC_Init_single processes take versions 1 and 2. The campaign goes on with process 0 alone, in a new store, up to version 5.
# Taken up from `persistent` with an empty store, it is put back to version 2. With 0.3.0 it restarted from version 5.
# Right: it restarts from version 5. CONTROL=1 has one process throughout.
. "$(dirname "$0")/../../lib/lib.sh" local
build veloc_single_pair.c
export VELOC_PERSISTENT=persistent
afresh() { cluster down; rm -rf "$T/k"; cluster up --nodes 2 --racks 2; }
first=2; control && first=1
cluster up --nodes 2 --racks 2
ranks $first "$T/model" 2 >log 2>&1 || no_setup "$(cat log)"
afresh
ranks 1 "$T/model" 3 >log 2>&1 && [ -e state5.0 ] || no_setup "$(cat log)"
afresh
ranks 1 "$T/model" 0 2>&1 | tee log
grep -q 'starts at step 5$' log || wrong "it did not restart from version 5"
right "it restarted from version 5"
