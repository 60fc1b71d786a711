#!/bin/bash
# Job A has ended, and its agents still run. The user moves its store away, and runs `kedge init` in the same place for a new experiment, B.
# A's leader takes the new store's lack of credentials for a purge, and writes its own there, which gives it the old store's identity.
# Those agents are then ended. B runs on other nodes, and later on A's.
# Wrong: A's agents change the new store, and B comes to list A's checkpoint as its own, durable and pinned.
# Right: they change nothing in it, and B has only its own checkpoints.
# CONTROL=1: A's agents are ended first.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { local i; for i in 0 1 2; do agent "$1$i" r$i "$2" --nodes 3 --restore-wait 3s; done; up 3; }
start a A; play old a0 9001 durable 9002 9003 9004 9005 durable || no_setup "$(cat old)"
sleep 2 # for the nodes to note that their copies are durable
! control || stop a0 a1 a2
mv "$S" "$S.old"; new_store
control || { within 15 test -e "$S/credentials.pem"; stop a0 a1 a2; }
planted=$(cd "$S" && find . -type f ! -path './log/*')
start b B; play new b0 1 durable 2 durable || wrong "$(cat new)"
stop b0 b1 b2
start a C; play again a0 3 durable 4 durable; cat again; op drain --wait; op list
[[ -z $planted && $(steps durable) != *900* ]] || wrong "A's leader wrote $planted to B's store, whose durable steps are now $(steps durable)"
right "B has only its own checkpoints"
