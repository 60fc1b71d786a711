#!/bin/bash
# The job of million-regions-memory.sh gets the --memory that its refusal advises, and a spare.
# Right (promise 7): a checkpoint becomes durable, and no agent takes more than the cap, plus 384 MiB, plus a quarter of a node's 32 MiB.
# Takes about 20 s.
. "$(dirname "$0")/../../lib/lib.sh" agents
build busy.c rank
job_under() {
  agent n0 r0 A --memory "$1"; agent n1 r1 A --memory "$1"; agent spare r2 A --memory "$1"; up 3
  launch job "$(printf 'n0 n1 %.0s' {1..32})" 1 "$2" 2000 noise 65536
}
job_under 160MiB 8; ended
cap=$(sed -n 's/^error --memory .*set it to[^0-9]*\([0-9]*\) \?MiB.*/\1/p' "$T/job" | sort -n | tail -n 1)
[ -n "$cap" ] || no_setup "no advice: $(tail -n 1 "$T/job")"
stop n0 n1 spare
job_under "${cap}MiB" 100
within 200 holds list "any(c['state'] == 'durable' for c in j)" || wrong "nothing became durable under $cap MiB: $(tail -n 1 "$T/job")"
crash
for n in n0 n1 spare; do
  peak=$(awk '/VmHWM/ { print int($2 / 1024) }' "/proc/${pid[$n]}/status")
  echo "$n took $peak MiB under a cap of $cap"
  ((peak <= cap + 392)) || wrong "$n is past its bound"
done
