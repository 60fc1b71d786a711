#!/bin/bash
# A right SCR program has SCR_CHECKPOINT_INTERVAL=10 and SCR_CACHE_BYPASS=1, so the rehearsal tells its user to name files with --compare. The user names its checkpoints' files, ckpt.STEP.RANK.
# Wrong: the rehearsal's own stop at step 12 moves the later checkpoints to 22, 32..., and it says BAD RESTART since ckpt.20.0 is missing.
# Right: EXACT. With CONTROL=1 the program checkpoints at fixed steps.
. "$(dirname "$0")/../../lib/lib.sh" run
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_rmaps_base_oversubscribe=1
cat >../model.c <<'M'
#include <mpi.h>
#include <scr.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#define MUST(ok) if (!(ok)) fprintf(stderr, "failed: %s\n", #ok), MPI_Abort(MPI_COMM_WORLD, 1)
int rank; long step, x = 1;
void put(const char *kind, int flags) {
  char name[64], file[99], path[SCR_MAX_FILENAME];
  sprintf(name, "%s.%ld", kind, step), sprintf(file, "%s.%d", name, rank);
  MUST(!SCR_Start_output(name, flags) && !SCR_Route_file(file, path));
  FILE *f = fopen(path, "w"); MUST(f); fprintf(f, "%ld %ld\n", step, x); fclose(f);
  MUST(!SCR_Complete_output(1));
}
int main(int argc, char **argv) {
  char name[SCR_MAX_FILENAME], file[SCR_MAX_FILENAME+20], path[SCR_MAX_FILENAME]; int have, need, quit = 0; char *m = argv[1];
  MPI_Init(0, 0); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MUST(!SCR_Init() && !SCR_Have_restart(&have, name));
  if (have) {
    MUST(!SCR_Start_restart(name)); sprintf(file, "%s.%d", name, rank); MUST(!SCR_Route_file(file, path));
    FILE *f = fopen(path, "r"); MUST(f && fscanf(f, "%ld %ld", &step, &x) == 2); fclose(f); MUST(!SCR_Complete_restart(1));
  }
  while (step < 80 && !quit) {
    x = (x * 31 + ++step + rank) % 1000003;
    if (strchr(m, 'o') && step % 10 == 0) put("plot", SCR_FLAG_OUTPUT);
    need = step % 10 == 0;
    if (strchr(m, 'n')) SCR_Need_checkpoint(&need);
    if (strchr(m, 'x')) SCR_Should_exit(&quit), need |= quit && strchr(m, 's');
    if (need) put("ckpt", SCR_FLAG_CHECKPOINT | (strchr(m, 'b') ? SCR_FLAG_OUTPUT : 0));
  }
  if (!rank) { FILE *f = fopen("result", "w"); fprintf(f, "%ld\n", x); fclose(f); }
  SCR_Finalize(); MPI_Finalize();
}
M
build "$T/model.c" job/model
mode=nx; ! control || mode=xs
SCR_CACHE_BYPASS=1 SCR_CHECKPOINT_INTERVAL=10 timeout -k 10 200 "$K" rehearse --compare 'ckpt.*' -- mpirun -n 2 ./model $mode >"$T/rehearsal" 2>&1; status=$?
cat "$T/rehearsal"
[ $status = 0 ] || wrong "status $status for a right job: $(grep -m1 -E 'BAD|PROVEN' "$T/rehearsal")"
right "the rehearsal said EXACT"
