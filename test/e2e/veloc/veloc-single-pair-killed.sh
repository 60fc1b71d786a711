#!/bin/bash
# Two VELOC_Init_single processes route a new file at each version. They are killed when one has noted version 3 as saved and the other has
# not. Taken up from `persistent` with an empty store, one restarts from version 3, and the other is told that there is none. With 0.3.0 both restarted.
# Right (promise 3): both restart from one version. CONTROL=1 lets them finish.
. "$(dirname "$0")/../../lib/lib.sh" local
build veloc_single_pair.c
export VELOC_PERSISTENT=persistent
end=(die); control && end=()
cluster up --nodes 2 --racks 2
ranks 2 "$T/model" 3 "${end[@]}" >log 2>&1
[ -e state3.0 ] && [ -e state3.1 ] || no_setup "$(cat log)"
cluster down; rm -rf "$T/k"; cluster up --nodes 2 --racks 2
ranks 2 "$T/model" 0 2>&1 | tee log
steps=$(sort log | sed -n 's/^process . starts at step //p' | xargs)
[ "$steps" = "3 3" ] || [ "$steps" = "2 2" ] || wrong "the processes started at steps $steps"
right "both restarted"
