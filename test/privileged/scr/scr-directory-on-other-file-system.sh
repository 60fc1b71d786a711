#!/bin/bash
# An SCR job with the default settings routes its restart directory, which the user has linked to another file system.
# Wrong: the files are staged beside the link, so no rename can place them. The checkpoint is saved and durable, yet its call fails.
# Every later SCR_Init fails in the same way, so the job can neither restart nor start.
# Right: the job restarts from its checkpoint, or that was refused with nothing saved. CONTROL=1 links within the file system.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts scr-steps
mkdir ../scratch
control || { mount -t tmpfs scratch ../scratch && at_exit 'umount "$T/scratch"'; } || no_setup "no mount"
mkdir ../scratch/restart; ln -s ../scratch/restart restart
scr restart restart//state checkpoint step1 restart//state
[ -n "$(kept id)" ] || right "refused, with nothing saved"
scr restart restart//state
[ "$(got)" = "step1 step1" ] && right "the job restarted"
wrong "the checkpoint is $(kept state), and the restart fails: $(grep -m1 -o '[^:]*$' ../said)"
