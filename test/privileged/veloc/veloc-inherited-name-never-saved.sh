#!/bin/bash
# A job takes over a VeloC campaign, with "mesh", which was written once, and "ocean". It restarts from both, and saves "ocean" durably.
# A purge then takes the campaign's old files in `persistent`.
# Wrong: no checkpoint carries "mesh", so the durable checkpoint cannot be restarted from.
# Right: the next run gets both names. CONTROL=1 has no purge.
. "$(dirname "$0")/../../lib/lib.sh" connector
build veloc_calls.c
cluster up --nodes 2 --racks 2 --plain-store
echo "persistent = $PWD/persistent" >veloc.cfg
mkdir persistent
# The real library's layout: the count of regions, each one's ID and size, and then their bytes.
python3 -S -c "
import struct
for name, version in ('mesh', 1), ('ocean', 10):
    for rank in 0, 1:
        open(f'persistent/{name}-{rank}-{version}.dat', 'wb').write(struct.pack('=QiQi', 1, 0, 4, version))"
job restart:mesh holds:1 restart:ocean holds:10 save:ocean:20 save:ocean:30 || no_setup "the takeover"
[[ $(steps durable) == *30 ]] || no_setup "step 30 is not durable"
control || rm persistent/*.dat
job offered:mesh:1 restart:mesh holds:1 restart:ocean holds:30 >../second && right "both names come back"
wrong "step 30 is durable, and the job cannot restart: $(grep -m1 'offered\|kedge:' ../second)"
