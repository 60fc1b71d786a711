#!/bin/bash
# A job takes over a VeloC campaign, with "mesh", which it only reads, and "ocean". It reads "mesh" again in the middle of its run. There is no fault.
# Wrong: "mesh" now comes from the job's last checkpoint, and that restore cuts the file of --output. A row is missing, with status 0.
# Right: as in 0.5.0, the file has each row. CONTROL=1 leaves out the second read.
. "$(dirname "$0")/../../lib/lib.sh" local run
# Adds the call row:TEXT, with which rank 0 writes a row.
sed 's|for (char \*\*call = argv + 1; \*call; call++) {|FILE *o = rank ? NULL : fopen("stats.txt", "a"); & if (!strncmp(*call, "row:", 4)) { if (o) fprintf(o, "%s\\n", *call + 4); continue; }|' "$PROGRAMS/veloc_calls.c" >../rows.c
build ../rows.c
echo "persistent = $PWD/persistent" >veloc.cfg; mkdir persistent
old() { python3 -S -c "
import struct
for rank in 0, 1: open(f'persistent/$1-{rank}-$2.dat', 'wb').write(struct.pack('=QiQi', 1, 0, 4, $2))"; }
job() { run --ranks 2 --max-failures 1 --output stats.txt -- mpirun -n 2 ../model "$@"; }
old mesh 1; old ocean 10
again=restart:mesh; control && again=
job restart:mesh restart:ocean row:20 save:ocean:20 row:25 $again row:30 save:ocean:30 || no_setup "the job gave $?"
[ "$(xargs <stats.txt)" = "20 25 30" ] && right "the file has each row"
wrong "the job ended with 0, and the rows are $(xargs <stats.txt); the cuts have $(cat stats.txt.cut-* | xargs)"
