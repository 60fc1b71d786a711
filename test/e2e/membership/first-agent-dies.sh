#!/bin/bash
# A new allocation of six nodes starts on a store that has a checkpoint. The first agent to start dies for good a moment later,
# before the others have started. The other five, which know from --nodes that they are five of six, then wait for it without end.
# Right (promises.md: killing a node may cost time; "a new cluster forms once half of the nodes have joined it"): the job resumes on the five.
# CONTROL=1: that node dies a moment after the others have started.
. "$(dirname "$0")/../../lib/lib.sh"
new_store
declare -A pid
build steps.c steps
export KEDGE_STORE=$T/store
start() { for n in "${@:2}"; do
    $K agent --allocation $1 --nodes 6 --name $1$n --domain rack$n --dir $T/$1$n --socket $T/$1$n.sock --listen 127.0.0.1:0 --restore-wait 5s 2>>$T/log & pid[$1$n]=$!
done; }
job() { KEDGE_SOCKET=$T/$1.sock KEDGE_RUN=run-$1 KEDGE_RANK=0 KEDGE_SIZE=1 timeout 110 $T/steps "${@:2}"; }
start a 0 1 2 3 4 5; sleep 2; job a1 100 durable || no_setup
kill -9 ${pid[@]}; pid=(); sleep 0.5
start b 0
second_epoch() { [ "$(grep -o 'epoch [0-9]* started' $T/log | sort -u | wc -l)" -ge 2 ]; }
await second_epoch; sleep 0.5
[ -z "$CONTROL" ] || { start b 1 2 3 4 5; sleep 2; }
kill -9 ${pid[b0]}; unset 'pid[b0]'
[ -n "$CONTROL" ] || start b 1 2 3 4 5
job b1 200 saved >$T/after; cat $T/after; $K status --timeout 5s | head -3
echo "five of six nodes are up: $(grep restored $T/after || echo 'no restore in 60 s')"
grep -q "restored step 100" $T/after
