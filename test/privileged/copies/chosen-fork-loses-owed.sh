#!/bin/bash
# The rule keeps every tenth step, and steps 10 to 40 wait on the nodes for a slow store. The site puts the store back from a backup, and nobody
# runs `kedge recover`. The status asks which history to go on from, and the operator chooses the nodes' step 40. The disks have ample room.
# Wrong: the job descends from steps 10 to 30, which the rule names, but they count as abandoned. They are never drained, and are deleted.
# Right (promise 8): they reach the store.
# With CONTROL=1 no backup is put back.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { for n in 0 1; do agent n$n r$n "$@" --nodes 2 --restore-wait 2s --keep-durable 2,10steps:50; done; up 2; }
start A
play first "n0 n1" 2 durable || no_setup "$(cat first)"
stop n0 n1; cp -a "$S" backup
start B --drain-rate 1KB/s
play second "n0 n1" 10 20 30 40 || no_setup "$(cat second)"
await holds list "not any(c.get('bundles_unsynced') for c in j)"
stop n0 n1
control || { rm -r "$S"; mv backup "$S"; }
start C
control || choose 40
play third "n0 n1" 41 42 43 || no_setup "$(cat third)"
[ "$(restored third)" = 40 ] || no_setup "$(cat third)"
op drain --wait || no_setup "no drain"
op list
[[ $(steps durable) == "2 10 20 30 "* ]] || wrong "the rule names steps 10, 20 and 30, which were saved; after a drain that succeeded, the store has $(steps durable)"
right "the rule's checkpoints are durable"
