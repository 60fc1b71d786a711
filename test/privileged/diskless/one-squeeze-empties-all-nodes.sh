#!/bin/bash
# Two --diskless nodes have the job's one checkpoint, which is durable, and which the store's rule names. The rank, on the first node, takes
# work space for a moment, and nears its memory limit. The second node has ample memory. Later the store is down, and the job is launched again.
# Wrong: the first node's shortage has made both nodes drop their copies, so the job cannot resume until the store is back.
# Right (faults.md: "With two domains or more, saves and restores go on" while the store is down): it resumes from the second node's copy.
# With CONTROL=1 the rule has no spacing.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts confined
sed 's/usleep(5000)) memset/usleep(10000)) memset/' "$ROOT/test/privileged/stalls/scratch-user.c" >slow.c
build "$T/slow.c" grows
limit 2G # with less, the save would go through the store, and might leave no second copy
export PATIENT_IN=$memory
rule=2,1000steps:20; ! control || rule=2
flags=(--nodes 2 --diskless --keep 1 --keep-durable "$rule" --restore-wait 5s)
GOMAXPROCS=4 agent n0 r0 A "${flags[@]}"; confine "${pid[n0]}"; agent n1 r1 A "${flags[@]}"; up 2
model() ( confine "$BASHPID"; as_rank 0 1 "$1" ./grows "${@:2}" >"$1" 2>&1 )
model first restore save scratch1600 || no_setup "the first run: $(cat first)" # which fits only once n0 has dropped its copy
mv "$S" away
model second restore || wrong "the second node never lacked memory, and the job cannot resume: $(cat second)"
right "the job resumed without the store"
