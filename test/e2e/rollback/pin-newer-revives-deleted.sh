#!/bin/bash
# A job's first allocation ends with steps 2 and 3 on its disks. On other nodes it goes on, and you unpin step 3, which is deleted. Later you roll back to step 1 with --pin-newer.
# The third allocation has the first one's nodes again.
# Wrong: steps 2 and 3 are back, pinned as "left by a rollback", and the allocation's end waits for a drain of each.
# Right (operate.md: --pin-newer keeps "the checkpoints that you leave behind"; promise 9): what was deleted before the rollback stays so. With CONTROL=1 the rollback pins nothing.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { for n in 0 1; do agent "$1$n" rack$n "$2" --nodes 2 --heartbeat 1s; done; up 2; }
start a A
play log "a0 a1" p1 durable 2 durable p3 durable || no_setup "$(cat log)"
stop a0 a1
start b B
op unpin --step 3 || no_setup "no unpin"
play log "b0 b1" 4 durable 5 durable 6 durable || no_setup "$(cat log)"
is_deleted() { [ "$(steps durable)" = "1 5 6" ]; }
await is_deleted
op rollback --step 1 $(control || echo --pin-newer) || no_setup "no rollback"
op drain --wait; op list
stop b0 b1
start a C
play log "a0 a1" 20 21 || no_setup "$(cat log)"
op drain --wait; op list
back=$(op list --json | python3 -S -c "import json,sys; print(*[c['step'] for c in json.load(sys.stdin) if c['pinned'] and c['step'] in (2, 3)])")
[ -z "$back" ] && right "they stay deleted"
wrong "steps $back had been deleted before the rollback, one by kedge unpin, and are pinned and in the store again"
