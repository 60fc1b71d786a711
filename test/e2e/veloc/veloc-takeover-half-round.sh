#!/bin/bash
# A job takes over version 100 of two names from the real VeloC's `persistent`, and crashes after saving version 110 of only one.
# The next launch asks for 100, which is all that both have. Kedge now has that name, so it no longer looks in `persistent`, and every launch fails.
# Right: the job goes on from 100. With CONTROL=1 it crashes before it saves.
. "$(dirname "$0")/../../lib/lib.sh" local
build veloc_calls.c
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
mkdir persistent
for file in {ocean,ice}-{0,1}-100.dat; do
  /usr/bin/python3 -c 'import struct, sys; sys.stdout.buffer.write(struct.pack("=QiQi", 1, 0, 4, 100))' >persistent/$file
done
cluster up --nodes 2 --racks 2
half=(save:ocean:110); control && half=()
ranks 2 ./model restart:ocean restart:ice "${half[@]}" crash >log 2>&1 || no_setup "$(cat log)"
ranks 2 ./model test:ocean test:ice restart:{ocean,ice}:100 save:{ocean,ice}:110 wait >log 2>&1 || wrong "$(grep ^kedge log)"
ranks 2 ./model restart:{ocean,ice}:110 >log 2>&1 || wrong "$(grep ^kedge log)"
right "the job went on"
