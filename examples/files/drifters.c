/* Drifters wander, and now and then another is released. The program keeps its own
 * restart file for them, and its random generator in a region. Usage: drifters STEPS */
#include <inttypes.h>
#include <kedge_mpi.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>

enum { MOST = 20000 };

static kedge_t *k;
static uint64_t generator;
static int64_t position[MOST];
static size_t count = 10000;

static void fail(const char *why) {
  fprintf(stderr, "%s\n", why);
  MPI_Abort(MPI_COMM_WORLD, 1);
}

static int check(int result) {
  if (result < 0) fail(kedge_error(k));
  return result;
}

static void advance(void) {
  for (size_t i = 0; i < count; i++) {
    generator = generator * 6364136223846793005u + 1442695040888963407u;
    position[i] += (int64_t)(generator >> 60) - 8;
  }
  if (generator >> 58 == 0 && count < MOST) count++;
}

/* Any library can write here: NetCDF, HDF5 or stdio. */
static void checkpoint(long step, unsigned flags) {
  char path[PATH_MAX];
  check(kedge_write_path(k, "restart/drifters.bin", path, sizeof path));
  FILE *file = fopen(path, "wb");
  if (!file || fwrite(position, sizeof *position, count, file) != count || fclose(file)) fail("cannot write the drifters");
  check(kedge_checkpoint(k, step, flags));
}

static long restore(void) {
  char path[PATH_MAX];
  kedge_info_t from;
  if (check(kedge_restore(k, &from)) == KEDGE_NONE) return 0;
  check(kedge_read_path(k, "restart/drifters.bin", path, sizeof path));
  FILE *file = fopen(path, "rb");
  if (!file) fail("cannot open the drifters");
  count = fread(position, sizeof *position, MOST, file);
  if (ferror(file) || fclose(file)) fail("cannot read the drifters");
  return from.step;
}

int main(int argc, char **argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  generator = rank + 1;

  check(kedge_open_mpi(&k, "drifters", MPI_COMM_WORLD));
  check(kedge_protect(k, "generator", &generator, sizeof generator));
  long step = restore(), steps = argc > 1 ? atol(argv[1]) : 1000;
  if (rank == 0) printf("starting at step %ld\n", step);
  while (step < steps) {
    advance();
    MPI_Barrier(MPI_COMM_WORLD);
    if (++step % 1000 == 0 && step < steps) checkpoint(step, 0);
  }
  checkpoint(step, KEDGE_REQUIRED);
  if (kedge_wait(k, KEDGE_SAVED, -1, NULL) != KEDGE_OK) fail(kedge_error(k));
  kedge_close(k);

  uint64_t hash = generator;
  for (size_t i = 0; i < count; i++) hash = (hash ^ (uint64_t)position[i]) * 0x100000001b3;
  MPI_Allreduce(MPI_IN_PLACE, &hash, 1, MPI_UINT64_T, MPI_BXOR, MPI_COMM_WORLD);
  if (rank == 0) printf("step %ld digest %016" PRIx64 "\n", step, hash);
  MPI_Finalize();
}
