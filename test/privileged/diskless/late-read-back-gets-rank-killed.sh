#!/bin/bash
# A rank and its --diskless agent share 1100 MiB. The job's one checkpoint is durable and pinned. The store is healthy and idle, and gives 30 MB/s.
# The model then takes work space, at 100 MiB a second.
# Wrong: the pin's read-back begins only when its memory is needed, and the kernel kills the rank long before it ends.
# Right (promise 7: an agent gives memory back as the job nears its limit): the job goes on.
# With CONTROL=1 nothing is pinned.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts confined served
sed 's/usleep(5000)) memset/usleep(10000)) memset/' "$ROOT/test/privileged/stalls/scratch-user.c" >slow.c
build "$T/slow.c" grows
limit 1100M
unset "${!AWS_@}"
export AWS_SHARED_CREDENTIALS_FILE=$T/store-keys AWS_REGION=us-east-1 AWS_EC2_METADATA_DISABLED=true AWS_CONFIG_FILE=/dev/null KEDGE_KEY_FILE=$T/key.pem
mkdir store; serve_store --rate 30MB/s; S=$served
[[ $S == *127.0.0.1* ]] || no_setup "the store is $S"
flags=(--nodes 2 --diskless --keep 1)
GOMAXPROCS=4 agent n0 r0 A "${flags[@]}"; confine "${pid[n0]}"; agent n1 r1 A "${flags[@]}"; up 2
( confine "$BASHPID"; as_rank 0 1 first ./grows restore save awaitgo scratch700 >first 2>&1 ) & rank=$!
await grep -q save first
control || op pin "$(id_of 1)" || no_setup "no pin"
touch go
wait $rank && right "the job went on"
grep -q '^oom_kill 0' "$memory/memory.oom_control" && no_setup "$(tail -n 1 first)"
wrong "the kernel killed the rank for memory"
