#!/bin/bash
# A job runs on two racks of three nodes, with no spare. The rack that has most of the voters loses a third of its packets.
# Right (promise 1): the job saves three more checkpoints within 110 s. With CONTROL=1 nothing is lost.
# Takes about 40 s.
. "$(dirname "$0")/../../lib/lib.sh" own-network local
need racks
job_on 3,3 0
voters="[n['hello']['domain'][4:] for n in j['nodes'] if n.get('voter')]"
await holds status "len($voters) % 2 == 1 and len($voters) > 1"
rack=$(ask status "sorted($voters)[len($voters) // 2]") || no_setup "no status"
control || lose "$rack" 33
began=$SECONDS
saves 3 110 && right "three more were saved in $((SECONDS - began)) s"
tell
wrong "the job hardly saves"
