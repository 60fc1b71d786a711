/* An ocean whose statistics begin after a spin-up of 20 steps. Each name restarts from its latest version. It runs up to step argv[1]. */
#include <assert.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <veloc.h>

static int rank;

static void transfer(const char *name, long *value, const char *mode) {
  char own[64], path[VELOC_MAX_NAME];
  sprintf(own, "%s.%d", name, rank);
  assert(VELOC_Route_file(own, path) == VELOC_SUCCESS);
  FILE *f = fopen(path, mode);
  assert((*mode == 'w' ? fwrite(value, sizeof *value, 1, f) : fread(value, sizeof *value, 1, f)) == 1 && !fclose(f));
}

static int restart(const char *name, long *value) {
  int version = VELOC_Restart_test(name, 0);
  if (version <= 0) return 0;
  assert(VELOC_Restart_begin(name, version) == VELOC_SUCCESS);
  transfer(name, value, "r");
  assert(VELOC_Restart_end(1) == VELOC_SUCCESS);
  return version;
}

static void checkpoint(const char *name, long step, long *value) {
  assert(VELOC_Checkpoint_begin(name, step) == VELOC_SUCCESS);
  transfer(name, value, "w");
  assert(VELOC_Checkpoint_end(1) == VELOC_SUCCESS && VELOC_Checkpoint_wait() == VELOC_SUCCESS);
}

int main(int argc, char **argv) {
  long step = 0, sum = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  assert(VELOC_Init(MPI_COMM_WORLD, "veloc.cfg") == VELOC_SUCCESS);
  int ocean = restart("ocean", &step), stats = restart("stats", &sum);
  if (!rank) printf("started with ocean %d, stats %d\n", ocean, stats);
  while (step < atoi(argv[1])) {
    if (++step > 20) sum += step;
    if (step % 10 == 0) checkpoint("ocean", step, &step);
    if (step % 10 == 0 && step > 20) checkpoint("stats", step, &sum);
  }
  assert(VELOC_Finalize(1) == VELOC_SUCCESS);
  if (!rank) printf("result %ld\n", sum);
  MPI_Finalize();
}
