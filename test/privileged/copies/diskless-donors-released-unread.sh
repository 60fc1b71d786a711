#!/bin/bash
# A pin of step 1 is durable, and both of the job's diskless nodes still have it. One byte of its file rots, and the job then moves with --take-over.
# Wrong: the old nodes are released with no read-back, so the pin is lost.
# Right (promises 2 and 16): the file is written again before the old nodes go.
# With CONTROL=1 a `kedge verify` comes before the hand-over.
. "$(dirname "$0")/../../lib/lib.sh" run
unset KEDGE_SOCKET
run_limit=200 run_flags=(--store "$S" --shell "$K local shell --dir $T/hosts" --ranks 1 --take-over --agent "--keep 4 --diskless")
build asked.c job/model
echo 1 >last
run --hosts a1,a2 -- ./model >a.log 2>&1 & a=$!
await grep -q "saved step 1" a.log
op pin "$(id_of 1)" && op drain --wait || no_setup "no pin"
echo "4" >last
await grep -q "saved step 4" a.log
op drain --wait || no_setup "no drain"
id=$(id_of 1) file=$(ls "$S"/checkpoints/"$id"-*/*/*.bundle)
flip "$file" $(($(stat -c %s "$file") / 2))
! control || op verify
run --hosts b1,b2 -- ./model >b.log 2>&1 &
wait $a; [ $? = 75 ] || no_setup "the hand-over: $(cat ./*.log)"
await grep -q "restored step" b.log
op verify; op list
within 20 holds list "any(c['id'] == $id and c['state'] == 'durable' for c in j)" || wrong "the pin of step 1 is lost, though both old nodes had it when they were released"
right "the pin is whole again"
