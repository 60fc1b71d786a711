#!/bin/bash
# A VeloC program writes a history every 5 steps, and its state by the clock. It crashes after history 20, restarts from state 10, and saves state 12.
# History 15 is then refused, since Kedge forgets what the run restarted from once it has checkpointed that name. Every later launch is refused too.
# Right: the manual lets a name that is only written repeat the versions after the restart. With CONTROL=1 history 15 comes before the next state.
. "$(dirname "$0")/../../lib/lib.sh" local
build veloc_calls.c
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
cluster up --nodes 2 --racks 2
ranks 2 ./model write:history:10 save:state:10 write:history:15 write:history:20 wait crash >log 2>&1 || no_setup "$(cat log)"
early=(save:state:12); control && early=()
ranks 2 ./model restart:state "${early[@]}" write:history:15 wait >log 2>&1 && right "the job went on"
grep ^kedge log
grep -q 'has not restarted from history' log || no_setup "$(cat log)"
ranks 2 ./model restart:state write:history:15 wait >log 2>&1 && wrong "one launch was refused its history"
wrong "the launch was refused its history, and so was the next"
