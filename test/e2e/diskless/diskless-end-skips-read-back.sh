#!/bin/bash
# A diskless job pins one of its last steps. The store has kept one wrong byte in one of the pin's files. Both copies on the nodes are good.
# Wrong: `kedge run` ends its agents, and with them the only good copies, and gives 0. The pin was never read back, and is lost.
# Right (diskless.md: "A durable checkpoint leaves the nodes only once Kedge ... has read them back if it is pinned"; ST2; promise 13): the file is written again.
# With CONTROL=1 the job goes on for some steps, so that the pin leaves the nodes in the usual way.
. "$(dirname "$0")/../../lib/lib.sh" run
unset KEDGE_SOCKET
run_flags=(--store "$S" --shell "$K local shell --dir $T/hosts" --hosts 'a[1-4]' --ranks 4 --agent --diskless)
build_rank job/rank
run -- ./rank 1 p2 durable touchready awaitgo 3 $(control && echo 4 5 6 durable awaitmended) >log 2>&1 & job=$!
await test -e ready
file=$(find "$S/checkpoints/$(id_of 2)"-* -name '*.bundle' | head -n 1)
cp "$file" good
printf 'rot!' | dd of="$file" bs=1 seek=200000 conv=notrunc status=none
touch go
control && { within 60 cmp -s good "$file"; touch mended; }
wait $job; code=$?
cat log; op list
op export --step 2 copy >said 2>&1 && right "the pin can be read"
cat said
wrong "kedge run gave $code, and the pin cannot be read: $(tail -n 1 said)"
