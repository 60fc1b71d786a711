#!/bin/bash
# Racks of 3, 4, 5 and 2 nodes, of which the last has the spares. The first loses the second and the third, but still reaches the last.
# Wrong: it is called sick, but one of its nodes keeps only partners that it cannot reach. The job saves once a minute, through the store.
# Right (faults.md: copies move away): its copies go to the last rack, and the job gets its pace back. With CONTROL=1 it loses only the second.
. "$(dirname "$0")/../../lib/lib.sh" own-network local
need racks
job_on 3,4,5,2 2; await leader_is_idle
part 0 1; control || part 0 2
saves 20 115 && right "20 more were saved"
tell
wrong "hardly anything has been saved since the cut"
