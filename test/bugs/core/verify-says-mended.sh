#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# A node's copy is damaged, and its disk has no room for the mended one. The node restarts while `kedge verify` waits for the mending.
# Wrong: verify says "mended" and exits with 0. The file is as damaged as before, and no agent knows of it any more.
# Right (O7): verify fails, or the copy is good.
# With CONTROL=1 the node does not restart.
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"
export KB=1024
for i in 0 1 2; do agent "n$i" "r$i" A --drain-rate 20KB/s --attempt-deadline 10s; done; up 3
leader=$(ask status "j['leader']"); node=n0; [ "$leader" != n0 ] || node=n1
run first "n0 n1 n2" 10 || nope "the run: $(cat "$d/first")"
own() { [ "$(find "$d"/n? -name '*.bundle' | wc -l)" -ge 6 ]; }
within 20 own || nope "the copies were not written"
start() { agent "$node" "r${node#n}" A --drain-rate 20KB/s --attempt-deadline 10s --disk 1MiB; }
stop "$node"
file=$(find "$d/$node" -name '*.bundle' | head -1)
printf damaged | dd of="$file" bs=1 seek=1000000 conv=notrunc status=none
sum=$(cksum <"$file"); start; up 3
op verify --timeout 20s >"$d/verify" 2>&1 & verify=$!
failed() { grep -q '"msg":"a task failed".*"kind":"FETCH"' "$d/$node.log"; }
within 30 failed || nope "no mending was tried: $(cat "$d/verify")"
[ -n "$CONTROL" ] || { stop "$node"; start; }
wait "$verify"; rc=$?
cat "$d/verify"; echo "verify exited with $rc"
[ "$rc" = 0 ] && [ -f "$file" ] && [ "$(cksum <"$file")" = "$sum" ] && { echo "the damaged file is still there"; exit 1; }
exit 0
