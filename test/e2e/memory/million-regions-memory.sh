#!/bin/bash
# Two nodes have 32 ranks each, with 1 MiB of state in 65,536 named arrays, and agents with --memory 160MiB. They checkpoint every 2 s, with no fault.
# Wrong: an agent keeps the lists of regions, its own and its partner's, on its heap, and nothing bounds that.
# Right (promise 7): it takes at most the cap, plus 384 MiB, plus a quarter of the node's 32 MiB: 552 MiB.
# A job that does not fit is refused, with the setting to raise.
# CONTROL=1: the same state is in 64 arrays.
. "$(dirname "$0")/../../lib/lib.sh" agents
build busy.c rank
agent n0 r0 A --memory 160MiB; agent n1 r1 A --memory 160MiB; up 2
regions=65536; [ -z "$CONTROL" ] || regions=64
play job "$(printf 'n0 n1 %.0s' {1..32})" 1 8 2000 noise $regions
if control; then within 120 holds list "j" || no_setup "nothing was saved: $(tail -n 1 "$T/job")"; fi
peak=$(awk '/VmHWM/ { print int($2 / 1024) }' "/proc/${pid[n0]}/status" "/proc/${pid[n1]}/status" | sort -n | tail -n 1)
echo "an agent's peak was $peak MiB, where promise 7 allows 552"
((peak <= 552)) || wrong "an agent is past its bound"
control || grep -m 1 '^error --memory .* the lists of [0-9]* regions.*set it to' "$T/job" || wrong "the job was not refused: $(tail -n 1 "$T/job")"
