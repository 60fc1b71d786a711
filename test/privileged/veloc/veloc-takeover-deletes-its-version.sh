#!/bin/bash
# A job takes over a campaign of the real VeloC, whose newest version of its routed files is 10. As the loop in VeloC's manual does, it
# first writes the version that it restarted from again. One rank dies before that checkpoint is complete.
# Wrong: the other rank has already deleted its link to version 10 from `persistent`. Kedge has no checkpoint, and that version is never
# offered again, so the job goes back to version 5, or with only one version kept cannot restart at all.
# Right (promise 8): version 10 is still offered. With CONTROL=1 the interrupted checkpoint is version 11.
. "$(dirname "$0")/../../lib/lib.sh" connector
build veloc_calls.c
cluster up --nodes 2 --racks 2 --plain-store
echo "persistent = $PWD/persistent" >veloc.cfg
mkdir persistent
for version in 5 10; do
  for rank in 0 1; do echo $version >old-$version.$rank; ln -s "$PWD/old-$version.$rank" persistent/model-$rank-$version.dat; done
done
next=10
control && next=11
cat >../first.c <<'M'
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>

#include "veloc.h"

#define MUST(call) if ((call) != VELOC_SUCCESS) MPI_Abort(MPI_COMM_WORLD, 3)

int main(int argc, char **argv) {
  int rank, version = atoi(argv[1]);
  char name[32], path[VELOC_MAX_NAME];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MUST(VELOC_Init(MPI_COMM_WORLD, "veloc.cfg"));
  sprintf(name, "old-10.%d", rank);
  MUST(VELOC_Restart_begin("model", VELOC_Restart_test("model", 0)) || VELOC_Route_file(name, path) || VELOC_Restart_end(1));
  sprintf(name, "old-%d.%d", version, rank);
  MUST(VELOC_Checkpoint_begin("model", version) || VELOC_Route_file(name, path));
  FILE *file = fopen(path, "w");
  fprintf(file, "%d\n", version);
  if (!rank) MUST(VELOC_Checkpoint_end(!fclose(file)) || puts("rank 0 is done") < 0 || fflush(stdout));
  MPI_Barrier(MPI_COMM_WORLD);
  return raise(SIGKILL);
}
M
build ../first.c first
ranks 2 "$T/first" $next 2>&1 | tee ../said
grep -q 'rank 0 is done' ../said || no_setup "the first run"
ls persistent
job offered:model:10 >../said && right "version 10 is still offered"
wrong "the campaign was at version 10, and now $(grep -m1 'is offered' ../said); persistent has $(ls persistent | paste -sd' ')"
