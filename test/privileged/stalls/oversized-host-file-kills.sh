#!/bin/bash
# By mistake, --hostfile and then --topology name a data file of 3 GiB. The user has 1 GiB of memory.
# Wrong: each command reads the whole file, and is killed for memory with no message.
# Right (promise 7): both refuse the file, as --config does. With CONTROL=1 it has 3 KiB.
. "$(dirname "$0")/../../lib/lib.sh" run
. "$HERE/capped.sh"
size=3G; control && size=3K
truncate -s $size topo.dat
capped "$K" run --store "$S" --hostfile topo.dat --shell false -- true 2>log; hosts=$?
capped "$K" agent --store "$S" --dir "$T/disk" --listen 127.0.0.1:0 --topology topo.dat 2>log; topology=$?
[ "$(kills)" = 0 ] && ((hosts < 124 && topology < 124)) && right "refused"
wrong "--hostfile gave $hosts and --topology $topology; the kernel killed $(kills) processes for memory"
