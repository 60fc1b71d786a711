#!/bin/bash
# --keep 4, with the --disk that the agent itself asks for. The operator rolls back to a pin, and the job goes on. There is no fault.
# Wrong: after two checkpoints every other is skipped for good. The four abandoned ones stay on the nodes until four new ones
#   count, and there is no room for those. All four are whole in the store, and no command deletes them.
# Right (memory.md's sizes; operate.md: they "stay until new ones replace them"): the job goes on saving.
# With CONTROL=1 there is no rollback.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=4096
for i in 0 1; do agent "n$i" "r$i" A --keep 4 --disk 1MiB; done; up 2
play probe "n0 n1" 1
disk=$(sed -n 's/.*set it to \([0-9]*MiB\) or more.*/\1/p' "$T/probe" | head -1)
[ -n "$disk" ] || no_setup "the agent named no size: $(cat "$T/probe")"
stop n0 n1; rm -rf "$S" "$T/n0" "$T/n1"; new_store
for i in 0 1; do agent "n$i" "r$i" A --keep 4 --disk "$disk"; done; up 2
play first "n0 n1" p10 durable 20 durable 30 durable 40 durable 50 durable 60 durable || no_setup "the first run: $(cat "$T/first")"
[ -n "$CONTROL" ] || op rollback "$(saved_id first 10)" --timeout 110s || no_setup "the rollback"
words=()
for step in $(seq 61 72); do words+=("t$step" sleep0.5); done
play second "n0 n1" "${words[@]}" || no_setup "the second run: $(cat "$T/second")"
grep '^rank 0' "$T/second" | cut -c1-200; op list
said second "saved step 7[012]" && exit 0
wrong "with --disk $disk, the job has stopped saving"
