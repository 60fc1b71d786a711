#!/bin/bash
# A rank and its --diskless agent share 1100 MiB. The store's rule names the job's one checkpoint, which is durable. The job is launched again. The model asks
# whether there is a checkpoint, builds its mesh in 900 MiB of work space, frees that, and then restores. There is no fault, and the store is idle.
# Wrong: the agent asks the leader before it drops its copy, and the leader begins no check while a restore is under way. The kernel kills the rank.
# Right (promise 7: an agent gives memory back as the job nears its limit): the job resumes.
# With CONTROL=1 the rule has no spacing.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts confined
sed 's/usleep(5000)) memset/usleep(10000)) memset/' "$ROOT/test/privileged/stalls/scratch-user.c" >slow.c
build "$T/slow.c" grows
limit 1100M
export PATIENT_IN=$memory
rule=2,1000steps:20; ! control || rule=2
flags=(--nodes 2 --diskless --keep 1 --keep-durable $rule)
GOMAXPROCS=4 agent n0 r0 A "${flags[@]}"; confine "${pid[n0]}"; agent n1 r1 A "${flags[@]}"; up 2
model() ( confine "$BASHPID"; as_rank 0 1 "$1" ./grows "${@:2}" >"$1" 2>&1 )
model first probe scratch900 restore save || no_setup "the first run: $(cat first)"
model second probe scratch900 restore && grep -q '^oom_kill 0' "$memory/memory.oom_control" && right "the job resumed"
grep -q '^oom_kill 0' "$memory/memory.oom_control" && no_setup "$(tail -n 1 second)"
wrong "the kernel killed for memory, after the model's '$(head -n 1 second)'"
