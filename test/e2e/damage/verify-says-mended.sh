#!/bin/bash
# A node's copy is damaged, and its disk has no room for the mended one. The node restarts while `kedge verify` waits for the mending.
# Wrong: verify says "mended" and exits with 0. The file is as damaged as before, and no agent knows of it any more.
# Right: verify fails, or the copy is good.
# With CONTROL=1 the node does not restart.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=1024
for i in 0 1 2; do agent "n$i" "r$i" A --drain-rate 20KB/s --attempt-deadline 10s; done; up 3
leader=$(ask status "j['leader']"); node=n0; [ "$leader" != n0 ] || node=n1
play first "n0 n1 n2" 10 || no_setup "the run: $(cat "$T/first")"
own() { [ "$(find "$T"/n? -name '*.bundle' | wc -l)" -ge 6 ]; }
within 120 own || no_setup "the copies were not written"
start() { agent "$node" "r${node#n}" A --drain-rate 20KB/s --attempt-deadline 10s --disk 1MiB; }
stop "$node"
file=$(find "$T/$node" -name '*.bundle' | head -1)
printf damaged | dd of="$file" bs=1 seek=1000000 conv=notrunc status=none
sum=$(cksum <"$file"); start; up 3
op verify --timeout 110s >"$T/verify" 2>&1 & verify=$!
failed() { grep -q '"msg":"a task failed".*"kind":"FETCH"' "$T/$node.log"; }
within 120 failed || no_setup "no mending was tried: $(cat "$T/verify")"
[ -n "$CONTROL" ] || { stop "$node"; start; }
wait "$verify"; rc=$?
cat "$T/verify"; echo "verify exited with $rc"
[ "$rc" = 0 ] && [ -f "$file" ] && [ "$(cksum <"$file")" = "$sum" ] && wrong "the damaged file is still there"
exit 0
