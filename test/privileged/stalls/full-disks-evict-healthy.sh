#!/bin/bash
# Pins that a slow store has yet to take fill the disk of one node of four. All disks are alike, and well.
# Wrong: each skipped call counts against that node, or one that waits for it. That one is called sick, and `kedge run` would relaunch the job without it.
# Right (faults.md: a node is sick only for a trouble that the others would not have): the calls are skipped, and nobody is sick.
# With CONTROL=1 the disks are large enough.
. "$(dirname "$0")/../../lib/lib.sh" agents
disk=6MiB; ! control || disk=100MiB
# The lone node of r0 takes all the others' copies.
for i in 0 1 2 3; do agent n$i "r$((i > 0))" A --nodes 4 --disk "$disk" --drain-rate 1KB/s; done; up 4
GO_ON=1 KEDGE_REQUIRED_TIMEOUT=2 TRY=2 play job "n0 n1 n2 n3" 1 q2 q3 q4 q5 q6 q7 $(printf 't%d sleep2 ' {8..15})
control || grep -q 'no room' job || no_setup "no call was skipped: $(tail -n 3 job)"
within 60 op events >events || no_setup "no events"
! grep '"kind":"sick"' events || wrong "a healthy node was called sick"
right "nobody is sick"
