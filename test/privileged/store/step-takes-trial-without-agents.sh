#!/bin/bash
# A run blows up after step 10 (tag 1, steps 20 and 30). The operator goes back with `rollback --step 10 --pin-newer`, and the mended job (tag 2)
# saves its own steps 20 and 30 ahead of a slow store. The allocation ends. The operator runs `kedge rollback --step 20`, and starts the same nodes.
# Wrong: with no agents the command knows only of the abandoned step 20. It takes that with no word and status 0, and the job resumes from the
# state that was given up, though its own step 20 is whole on the nodes.
# Right (promise 9; the command itself says "one that only the nodes have needs running agents"): it takes the job's own, or refuses, or says what it took.
# With CONTROL=1 the agents are running when the command is given.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { agent n0 r0 "$@"; agent n1 r1 "$@"; up 2; }
start one
TAG=1 play first "n0 n1" p10 durable 20 durable 30 durable && op rollback --step 10 --pin-newer || no_setup "$(cat first)"
stop n0 n1; start two --drain-rate 10KB/s
TAG=2 play second "n0 n1" 20 30 || no_setup "$(cat second)"
op list; stop n0 n1
control && start three --drain-rate 500KB/s
op rollback --step 20 >said 2>&1; status=$?; cat said
[ $status = 0 ] || right "the command is refused"
grep -qiE 'passed over|abandoned|left behind|left by' said && right "the command says what it took"
control || start three
play third "n0 n1"; cat third
said third "restored step 20 tag 2" && right "the job resumes from its own step 20"
wrong "the job resumed from the abandoned run's state: $(grep -m1 '^rank 0' third)"
