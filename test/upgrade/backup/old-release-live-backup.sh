#!/bin/bash
# OLD is release 0.3.0. Under it, the store is backed up at step 20 while the agents are up. In the same allocation the job is reset by mistake, and a
# mistaken run (tag 2) goes from 0 to step 40. The operator stops the agents, upgrades, replaces the store by the backup, and runs `kedge recover`.
# Wrong: nobody is asked. The job resumes from the mistaken run's step 40, and the backup's checkpoints are deleted.
# Right (promise 9): restores fail until the operator chooses, or the backup's checkpoints are kept, as operate.md says that `recover` pins them.
# With CONTROL=1 the new release does all of it.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { agent n0 r0 "$@" --nodes 2; agent n1 r1 "$@" --nodes 2; up 2; }
first=${OLD:?}; control && first=$P
P=$first build_rank; K=$first/bin/kedge
start one
TAG=1 play first "n0 n1" 10 durable 20 durable && op drain --wait || no_setup "$(cat first)"
settled() { rm -rf backup; cp -a "$S" backup && diff -r -x lease "$S" backup; }
await settled
op reset --yes && TAG=2 play second "n0 n1" 30 durable 40 durable || no_setup "$(cat second)"
stop n0 n1; build_rank; K=$P/bin/kedge
rm -r "$S"; cp -a backup "$S"; op recover || no_setup "recover fails"
start two
TAG=3 play third "n0 n1" +1 durable +2 durable; cat third
said third "restored step 40 tag 2" || right "$(head -n 1 third)"
[[ " $(steps durable) " == *" 20 "* ]] && right "the backup's step 20 is kept"
wrong "the job resumed from the mistaken run, and the backup's steps 10 and 20 are deleted; the store has steps $(steps durable)"
