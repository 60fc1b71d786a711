#!/bin/bash
# The ocean model, with two ranks on each of five nodes and no spare, declares three sizes. It loses a node and then another, one returns,
# and the job is halted. The next allocation has all five.
# Right: it goes on with 8 ranks, 4, 8 and 10, and ends with the digest of an unbroken run.
# Takes about 25 s.
. "$(dirname "$0")/../../lib/lib.sh" followed
ocean=("$K" ocean --width 64 --height 200)
goes_on_with() {
  has_saved() { tac log | sed '/ launch [0-9]*: /q' >latest; grep -q ": $1 ranks" latest && grep -q '"event":"saved"' latest; }
  within 100 has_saved "$1" || wrong "it has not saved with $1 ranks: $(story)"
}
story() { grep '^kedge run' log; }
cluster up --nodes 5 --racks 5
begin --sizes 8,4 -- mpirun -n 10 "${ocean[@]}" --steps 1000000 --every 10 --pace 10ms
goes_on_with 10
cluster kill node1
goes_on_with 8
cluster kill node4
goes_on_with 4
cluster start node4
goes_on_with 8
"$K" halt --store "$S" >/dev/null
ends 75

cluster down
cluster up --nodes 5 --racks 5
last=$(($(sed -n 's/.*"event":"stopped".*"step":\([0-9]*\).*/\1/p' log | tail -n 1) + 25))
begin --sizes 10,8,4 -- "${ocean[@]}" --steps $last
ends 0
said 'launch 1: 10 ranks' || wrong "it did not grow"
digest=$("${ocean[@]}" --steps $last --mode none | grep -o '"digest":"[0-9a-f]*"') || no_setup "the unbroken run"
said "$digest" || wrong "it ended with $(grep finished log), and not $digest"
right "the state is exact"
