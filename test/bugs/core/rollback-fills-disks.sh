#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# --keep 4, with the --disk that the agent itself asks for. The operator rolls back to a pin, and the job goes on. There is no fault.
# Wrong: after two checkpoints every other is skipped for good. The four abandoned ones stay on the nodes until four new ones
#   count, and there is no room for those. All four are whole in the store, and no command deletes them.
# Right (install.md's sizes; operate.md: they "stay until new ones replace them"): the job goes on saving.
# With CONTROL=1 there is no rollback.
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"
export KB=4096
for i in 0 1; do agent "n$i" "r$i" A --keep 4 --disk 1MiB; done; up 2
run probe "n0 n1" 1
disk=$(sed -n 's/.*set it to \([0-9]*MiB\) or more.*/\1/p' "$d/probe" | head -1)
[ -n "$disk" ] || nope "the agent named no size: $(cat "$d/probe")"
stop n0 n1; rm -rf "$store" "$d/n0" "$d/n1"
for i in 0 1; do agent "n$i" "r$i" A --keep 4 --disk "$disk"; done; up 2
run first "n0 n1" p10 durable 20 durable 30 durable 40 durable 50 durable 60 durable || nope "the first run: $(cat "$d/first")"
[ -n "$CONTROL" ] || op rollback "$(id_of first 10)" --timeout 30s || nope "the rollback"
words=()
for step in $(seq 61 72); do words+=("t$step" sleep0.5); done
run second "n0 n1" "${words[@]}" || nope "the second run: $(cat "$d/second")"
grep '^rank 0' "$d/second" | cut -c1-200; op list
said second "saved step 7[012]" && exit 0
echo "with --disk $disk, the job has stopped saving"
exit 1
