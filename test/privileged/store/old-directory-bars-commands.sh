#!/bin/bash
# No agents run. Steps 20 and 30 are whole. The directory of an old pin cannot be listed, as when its metadata server is down (here it is a link to itself).
# Wrong: `kedge pin`, `unpin` and `rollback` all fail, saying that a log entry does not exist. It never did. `kedge recover` does not help.
# Right (operate.md: they work without agents): they succeed, as they do with agents.
# With CONTROL=1 the directory can be listed.
. "$(dirname "$0")/../../lib/lib.sh" agents
agent n0 r0 one; agent n1 r1 one; up 2
play first "n0 n1" p10 durable 20 durable 30 durable && op clean || no_setup "$(cat first)"
stop n0 n1
dir=$(echo "$S"/checkpoints/"$(saved_id first 10)"-*)
control || { mv "$dir" away; ln -s "$dir" "$dir"; }
commands() { op pin "$(saved_id first 30)" && op rollback "$(saved_id first 20)" && op unpin "$(saved_id first 10)"; }
commands || { op recover; commands >said 2>&1; } || wrong "even after recover: $(cat said)"
right "the commands work"
