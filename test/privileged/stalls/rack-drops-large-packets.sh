#!/bin/bash
# Three working racks of four nodes, and a rack of spares. One rack's uplink drops all large packets, as with a wrong MTU.
# Wrong: heartbeats and soundings pass, so nothing is called sick until three calls have run out --attempt-deadline. Meanwhile nothing is saved.
# Right (faults.md: a domain that "holds up checkpoints" is replaced): the job saves again within 150 s.
# With CONTROL=1 it drops all packets.
. "$(dirname "$0")/../../lib/lib.sh" own-network local
need racks
job_on 4,4,4,4 4
if control; then isolate 1; else drop "$(leaving 1), $(entering 1)" "meta length > 1400"; fi
began=$SECONDS
saves 10 150 && right "10 more were saved in $((SECONDS - began)) s"
tell
wrong "nothing was saved for 150 s, beside a rack of spares"
