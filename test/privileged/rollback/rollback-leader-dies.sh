#!/bin/bash
# The store has steps 100 and 200. The operator gives `kedge rollback --step 100` ONCE, and the leader's node dies before
# it answers. (The store is read-only for 5 s, only to hold that moment open.) The command sends itself again to the next
# leader, which rolls back a second time. That deletes step 200 from the store and the nodes, and the command exits with 0.
# Right (promise 8, and operate.md: "After a rollback, the abandoned checkpoints stay until new ones replace them"):
# the command succeeds, step 200 is still kept, and the job resumes from step 100. CONTROL=1 kills no node.
. "$(dirname "$0")/../../lib/lib.sh" pair
at_exit 'umount -l "$S"'
pair_up --nodes 4 --racks 4 && pair_job 100 durable 200 durable >log || no_setup "$(cat log)"
sleep 3; leader=$(op status | head -1 | grep -o 'node[0-9]$') && mount --bind "$S" "$S" || no_setup "no leader, or no mount"
await mount -o remount,ro,bind "$S"
op rollback --step 100 & rolling=$!; sleep 1
[ -n "$CONTROL" ] || "$K" local kill --dir k "$leader"
sleep 4; mount -o remount,rw,bind "$S"; wait $rolling; rc=$?; sleep 3; op list
[[ " $(steps durable) " == *" 200 "* ]] || wrong "one rollback deleted step 200; the store has steps $(steps durable)"
[ $rc = 0 ] && pair_job | grep "restored step 100 " && right "the rollback holds, and step 200 is still there"
wrong "the rollback exited with $rc, and the job did not go back to step 100"
