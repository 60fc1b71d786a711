#!/bin/bash
# With SCR_CACHE_BYPASS=0, release 0.3.0 puts a checkpoint with the file "extra" at its own paths, and then one without it.
# After the upgrade, the program routes "extra" to learn whether its checkpoint has that. Nothing says who wrote the file, so it looks like an input.
# Wrong: it is given the earlier checkpoint's file. Right (promise 4): the route fails. OLD is release 0.3, installed. With CONTROL=1 the file is deleted first.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.c <<'C'
#include <mpi.h>
#include <scr.h>
#include <stdio.h>
int main(int argc, char **argv) {
  char name[SCR_MAX_FILENAME], path[SCR_MAX_FILENAME];
  int have, ok = 1;
  MPI_Init(&argc, &argv);
  if (SCR_Init() || SCR_Have_restart(&have, name)) return 3;
  if (have) {
    SCR_Start_restart(name);
    puts(SCR_Route_file("extra", path) ? "no extra" : "extra");
    if (SCR_Complete_restart(!SCR_Route_file("state", path))) return 4;
  }
  SCR_Start_output(argv[1], SCR_FLAG_CHECKPOINT);
  for (char **wanted = argv + 2; *wanted; wanted++) {
    FILE *file = SCR_Route_file(*wanted, path) ? NULL : fopen(path, "w");
    ok &= file && fputs(argv[1], file) >= 0 && !fclose(file);
  }
  if (SCR_Complete_output(ok) || SCR_Finalize()) return 5;
  return MPI_Finalize();
}
C
export SCR_CACHE_BYPASS=0
run() { ranks 1 ../model "$@" >../log 2>&1 || no_setup "$(cat ../log)"; }
new=$P P=${OLD:?} K=$OLD/bin/kedge
build "$T/model.c"
cluster up --nodes 2 --racks 2
mkdir run && cd run || exit 2
run one state extra
run two state
[ -e extra ] || no_setup "the earlier checkpoint's file is not there"
cluster down
control && rm extra
P=$new K=$new/bin/kedge
build "$T/model.c"
cluster up --nodes 2 --racks 2
for name in three four; do
  run $name state
  grep -qx "no extra" ../log || wrong "it was given a file of an earlier checkpoint"
done
right "the route failed"
