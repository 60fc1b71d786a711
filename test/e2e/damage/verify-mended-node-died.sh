#!/bin/bash
# Step 100 is saved on two nodes, and is not in the store. One node's copy has rotted. `kedge verify` finds that, and the node's agent
# dies while the copy is being mended. Verify says "was damaged, and is mended" and exits 0. The file is as bad as before.
# Right: verify fails, or the file is good. CONTROL=1 lets the agent live.
# Writes about 3 GB.
. "$(dirname "$0")/../../lib/lib.sh" pair
export KB=204800
pair_up --nodes 3 --racks 3 -- --drain-rate 100KB/s || no_setup "no cluster"
KEDGE_RANK=0 KEDGE_SIZE=1 KEDGE_RUN=r "$K" local exec --dir k -- ./rank 100 saved >log 2>&1 || no_setup "$(cat log)"
copies() { [ "$(find k/node? -name '*.bundle' | wc -l)" = 2 ]; }
within 120 copies || no_setup "no copies"
leader=$(op status --json | python3 -c "import json,sys; print(json.load(sys.stdin)['leader'])")
file=$(find k/node? -name '*.bundle' | grep -v "^k/$leader/" | sort | tail -1); node=${file:2:5}
flip "$file" 3000000; bad=$(cksum <"$file")
op verify >said 2>&1 &
verify=$!
if [ -z "$CONTROL" ]; then
  found() { grep -qs 'a task failed.*CHECK' k/logs/"$node"*; }
  within 120 found || no_setup "verify found nothing: $(cat said)"
  "$K" local kill --dir k "$node"
fi
wait $verify; status=$?; cat said
# The kill races with the mend, so a right answer counts only the fourth time.
passed() {
  if [ -n "$CONTROL" ] || [ "${TRY:-1}" -ge 4 ]; then right "$@"; fi
  pair_down; rm -rf k; TRY=$((${TRY:-1} + 1)) bash "$HERE/$(basename "$0")"; exit
}
[ $status = 0 ] || passed "verify exits with $status"
for file in "k/$node"/*/bundles/*.bundle; do
  [ "$(cksum <"$file")" = "$bad" ] || passed "the copy is mended"
done
wrong "verify exits with 0, and the only file on $node is still the damaged one"
