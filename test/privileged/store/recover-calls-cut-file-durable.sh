#!/bin/bash
# The copy that puts a backup back is cut short in the middle of the last data file of the newest checkpoint, as a full disk or a broken
# connection leaves it. The nodes are gone. The operator runs `kedge recover`, as the manual says.
# Wrong: `recover` looks only at the names of files. It exits with 0 and lists step 30 as durable with no remark, and the job then cannot start.
# Right (promise 2): a checkpoint with half a file is not called durable.
# With CONTROL=1 the copy ends just before that file, and not in it.
. "$(dirname "$0")/../../lib/lib.sh" agents
agent n0 r0 one; agent n1 r1 one; up 2
play out "n0 n1" 20 durable 30 durable && op drain --wait || no_setup "$(cat out)"
stop n0 n1; mv "$S" backup; rm -r n0 n1
file=$(cd backup && ls checkpoints/"$(saved_id out 30)"-*/*/*.bundle | tail -n 1)
rsync -a --exclude "/$file" backup/ "$S" || no_setup "no copy"
control || (umask 077; head -c 200000 "backup/$file" >"$S/$file")
op recover >said 2>&1; status=$?; cat said
[ $status = 0 ] && grep -qE '^[0-9]+ +30 +durable' said || right "recover does not call step 30 durable"
agent m0 r0 two --nodes 2; agent m1 r1 two --nodes 2; up 2
play again "m0 m1"
wrong "recover exits with 0 and calls step 30 durable; the job then says: $(grep -m1 '^rank 0' again)"
