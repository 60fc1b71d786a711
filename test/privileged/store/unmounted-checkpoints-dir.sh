#!/bin/bash
# The store's checkpoints/ is a mount of its own. It is unmounted on the job's nodes for a while, and the job goes on. The next allocation has other
# nodes, where it is mounted.
# Wrong: steps 30 and 40 are written into the bare mount point, and called durable. Once the mount is back they are hidden, and the job resumes
#   from step 20 after `kedge recover`. A good pin is called lost meanwhile.
# Right (promise 2): the job resumes from the newest checkpoint that was reported durable.
# With CONTROL=1 the mount stays.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
start() { agent "$1"0 r0 "$2" --nodes 2 --restore-wait 3s; agent "$1"1 r1 "$2" --nodes 2 --restore-wait 3s; up 2; }
new_store; store_made=1
at_exit 'umount -l "$S/checkpoints"'
(umask 077 && mkdir -p bulk "$S/checkpoints") && mount --bind bulk "$S/checkpoints" || no_setup "no mount"
start n A
play first "n0 n1" p5 10 durable 15 durable 20 durable || no_setup "$(cat first)"
control || umount -l "$S/checkpoints"
GO_ON=1 WAIT=15 play first "n0 n1" 30 durable 40 durable
op verify; op list
newest=$(sed -n 's/^rank 0 durable step \([0-9]*\).*/\1/p' first | tail -n 1)
stop n0 n1
control || mount --bind bulk "$S/checkpoints"
op recover
start m B
play second "m0 m1"; cat second
[ "$(restored second)" = "$newest" ] || wrong "step $newest was reported durable, and the next allocation gets: $(grep -m1 '^rank 0' second)"
right "the job resumed from step $newest"
