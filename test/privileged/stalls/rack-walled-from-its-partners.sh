#!/bin/bash
# Three racks of five nodes, and one with a spare. A firewall stops the first's connections with the second and the third, but no datagrams.
# Wrong: some of its nodes keep only partners that they cannot reach, and hardly anything is saved.
# Right (faults.md): their copies go to the leader's rack, and the job gets its pace back. With CONTROL=1 the wall is only towards the second.
. "$(dirname "$0")/../../lib/lib.sh" own-network local
need racks
wall() { drop "$(between "$1" "$2")" "meta l4proto tcp"; }
job_on 5,5,5,1 1; await leader_is_idle
wall 0 1; control || wall 0 2
saves 20 115 && right "20 more were saved"
tell
wrong "hardly anything has been saved behind the wall"
