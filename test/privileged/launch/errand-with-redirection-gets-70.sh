#!/bin/bash
# A job is halted. Its owner runs `kedge run -- sh -c 'kedge list >out 2>&1'`.
# Wrong: the & of the redirection is taken for the end of a command, so this is no errand, and the status is 70.
# Right: 0, as in release 0.5.0. CONTROL=1 leaves out 2>&1.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank
run --stop-wait 2s -- ../rank 10 touchbusy awaitnever & launcher=$!
await test -e busy
await op halt
wait $launcher
run -- sh -c "kedge list >out $(control || echo '2>&1')" || wrong "status $? for an errand that did its work"
right "status 0"
