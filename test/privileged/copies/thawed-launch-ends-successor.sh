#!/bin/bash
# A launch opens Kedge, and its node freezes during the model's set-up, before the restore. The job is launched again on another
# node, where it restores and saves. Then the first node thaws.
# Wrong: runs are ordered by their first restore, so the old launch counts as the newer. It ends the live run, and commits.
# Right (promise 9): the old launch is refused, and the live run goes on.
# With CONTROL=1 the old launch is killed before its node thaws.
. "$(dirname "$0")/../../lib/lib.sh" agents
build sleeper.c
for n in n1 n2; do agent $n $n A; done; up 2
agent n0 n0 A; up 3
play first n0 1 durable || no_setup "$(cat first)"
KEDGE_STORE=$S KEDGE_RANK=0 KEDGE_SIZE=1 KEDGE_RUN=old KEDGE_SOCKET=$T/n0.sock ./model >old 2>&1 & old=$!
await grep -q '^State:.T' /proc/$old/status
kill -STOP "${pid[n0]}"; up 2
launch live n1 2 3 "await$T/go" 4
await said live "saved step 3"
! control || kill -KILL $old
kill -CONT "${pid[n0]}"
control || kill -CONT $old
up 3
control || within 30 test -s old
touch go; ended
cat old live
said live "saved step 4" && ! grep -q "^the old launch saved" old || wrong "the thawed launch has ended the run that replaced it; $(cat old)"
right "the live run went on"
