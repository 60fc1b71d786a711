#!/bin/bash
# A coupled job is `srun -n 1 ./model 0 : -n 1 ./model 25`. Both programs close Kedge and end MPI. The first then exits, and the second
# needs 25 s more to write its result.
# Wrong: `kedge run` takes the end of the first program's step for a stuck srun. It kills the second in the middle of its result, and exits with 0.
# Right: the result is whole, or the status is not 0. CONTROL=1 swaps the programs.
# Needs: slurm-wlm munge iproute2 util-linux procps libopenmpi-dev.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
cat >model.c <<'M'
#include <kedge_mpi.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
  long x = 0, rows = atol(argv[1]);
  kedge_t *k;
  kedge_info_t from;
  MPI_Init(&argc, &argv);
  if (kedge_open_mpi(&k, "coupled", MPI_COMM_WORLD) || kedge_protect(k, "x", &x, sizeof x) || kedge_restore(k, &from) < 0) return puts(kedge_error(k)), 1;
  for (long step = from.step + 1; step <= 3; step++, sleep(1))
    if (x += step, kedge_checkpoint(k, step, KEDGE_REQUIRED) < 0) return puts(kedge_error(k)), 1;
  kedge_close(k);
  MPI_Finalize();
  FILE *result = rows ? fopen("result", "w") : NULL;
  for (long row = 1; row <= rows; row++) sleep(1), fprintf(result, "%ld\n", row * x), fflush(result);
}
M
build ./model.c job/model
RACK=1 start_slurm 2
programs="-n 1 ./model 0 : -n 1 ./model 25"
control && programs="-n 1 ./model 25 : -n 1 ./model 0"
submit --nodes=2 --wrap "kedge run -- srun $programs; echo status \$?"
within 120 job_said '^status' && [ -s result ] || no_setup "$(show_job)"
show_job
job_said '^status 0' && [ "$(wc -l <result)" != 25 ] && wrong "status 0, and the result has $(wc -l <result) rows of 25"
right "$(grep ^status job.out), with $(wc -l <result) rows"
