#!/bin/bash
# A job takes over a VeloC campaign at step 10, with "ocean" and "ice". It ends after "ocean" of step 20, so its next run goes back to step 10.
# Wrong: "ice" now comes from step 20's checkpoint, which keeps that step's row in the file of --output. The row comes twice, with status 0.
# Right (promise 15): each row is there once, or the run is refused, as in 0.5.0. CONTROL=1 finishes the round.
. "$(dirname "$0")/../../lib/lib.sh" local run
# Adds the call row:TEXT, with which rank 0 writes a row.
sed 's|for (char \*\*call = argv + 1; \*call; call++) {|FILE *o = rank ? NULL : fopen("stats.txt", "a"); & if (!strncmp(*call, "row:", 4)) { if (o) fprintf(o, "%s\\n", *call + 4); continue; }|' "$PROGRAMS/veloc_calls.c" >../rows.c
build ../rows.c
echo "persistent = $PWD/persistent" >veloc.cfg; mkdir persistent
old() { python3 -S -c "
import struct
for rank in 0, 1: open(f'persistent/$1-{rank}-$2.dat', 'wb').write(struct.pack('=QiQi', 1, 0, 4, $2))"; }
job() { run --ranks 2 --max-failures 1 --output stats.txt -- mpirun -n 2 ../model "$@"; }
old ocean 10; old ice 10
job restart:ocean restart:ice row:20 save:ocean:20 ${CONTROL:+save:ice:20} || no_setup "the takeover"
calls=(exactly:ocean:10 exactly:ice:10 row:20 save:ocean:20 save:ice:20)
control && calls=(exactly:ocean:20 exactly:ice:20)
job test:ocean test:ice "${calls[@]}" row:30 save:ocean:30 save:ice:30
got="$? $(xargs <stats.txt)"
[ "$got" = "0 20 30" ] || [ "$got" = "70 20" ] && right "the status and the rows are $got"
wrong "the status and the rows are $got"
