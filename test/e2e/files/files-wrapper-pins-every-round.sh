#!/bin/bash
# Outside `kedge run` and Slurm, a helper script restores and saves the spin-up. The script then saves four rounds, each by `mpirun sh -c '...'`, as for a directory for each rank.
# Wrong: such a launcher is taken for a new script each time, so every round is pinned, and the store fills.
# Right (promise 8): at most one pin. With CONTROL=1 the launcher has the command's words at the end of its own.
. "$(dirname "$0")/../../lib/lib.sh" local
unset SLURM_JOB_ID
cluster up --nodes 2 --racks 2
cat >lib.sh <<'M'
files() { if [ -n "$CONTROL" ]; then mpirun -n 1 kedge files "$@" d0; else mpirun -n 1 sh -c "exec kedge files $* d\$OMPI_COMM_WORLD_RANK"; fi; }
M
echo '. ./lib.sh; at=$(files restore) || exit; mkdir -p d0; echo "day 0" >d0/restart; files save --after "$at" --durable || exit' >spin-up.sh
on sh -c '. ./lib.sh; at=$(sh spin-up.sh); for day; do echo "day $day" >d0/restart; at=$(files save --after "$at" --durable) || exit; done' - 30 60 90 120 </dev/null || no_setup "the script failed"
on kedge list >list || no_setup "cannot list"
pins=$(grep -c '^[0-9].*pinned' list)
[ "$pins" -le 1 ] && right "$pins pins"
wrong "four rounds left $pins pins"
