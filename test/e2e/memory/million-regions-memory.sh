#!/bin/bash
# Two nodes have 32 ranks each, with 1 MiB of state in 65,536 named arrays, and agents with --memory 160MiB. They checkpoint every 2 s, with no fault.
# Wrong: an agent keeps the lists of regions, its own and its partner's, on its heap, and nothing bounds that.
# Right (promise 7): it takes at most the cap, plus 384 MiB, plus a quarter of the node's 32 MiB: 552 MiB.
# CONTROL=1: the same state is in 64 arrays.
. "$(dirname "$0")/../../lib/lib.sh" agents
build busy.c rank
agent n0 r0 A --memory 160MiB; agent n1 r1 A --memory 160MiB; up 2
regions=65536; [ -z "$CONTROL" ] || regions=64
play job "$(printf 'n0 n1 %.0s' {1..32})" 1 8 2000 noise $regions || no_setup "the job: $(tail -n 1 "$T/job")"
within 60 holds list "j" || no_setup "nothing was saved"
peak=$(awk '/VmHWM/ { print int($2 / 1024) }' "/proc/${pid[n0]}/status" "/proc/${pid[n1]}/status" | sort -n | tail -n 1)
echo "an agent's peak was $peak MiB, where promise 7 allows 552"
((peak <= 552))
