/* A rotating shallow ocean, in strips over the ranks. Like most ocean models it keeps
 * three time levels, and rotates them by pointer. Usage: leapfrog STEPS */
#include <inttypes.h>
#include <kedge_mpi.h>
#include <math.h>
#include <stdlib.h>

#define MUST(ok) if (!(ok)) fprintf(stderr, "%s\n", kedge_error(k)), MPI_Abort(MPI_COMM_WORLD, 1)

enum { HEIGHT, EAST, NORTH, FIELDS };
enum { ROWS = 32, COLUMNS = 64 };
typedef double field_t[ROWS + 2][COLUMNS]; /* with a halo row at each end */

static kedge_t *k;
static int rank, size;
static field_t levels[3][FIELDS];
static field_t *before = levels[0], *now = levels[1], *after = levels[2];

/* Gives each name to the level that now has its role. */
static void protect_levels(void) {
  const int64_t shape[] = {FIELDS, ROWS + 2, COLUMNS};
  MUST(kedge_protect_array(k, "before", before, "f8", 3, shape, KEDGE_ORDER_C) == KEDGE_OK);
  MUST(kedge_protect_array(k, "now", now, "f8", 3, shape, KEDGE_ORDER_C) == KEDGE_OK);
  MUST(kedge_protect_array(k, "after", after, "f8", 3, shape, KEDGE_ORDER_C) == KEDGE_OK);
}

static void exchange_halos(field_t field) {
  int south = (rank + size - 1) % size, north = (rank + 1) % size;
  MPI_Sendrecv(field[1], COLUMNS, MPI_DOUBLE, south, 0, field[ROWS + 1], COLUMNS, MPI_DOUBLE, north, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Sendrecv(field[ROWS], COLUMNS, MPI_DOUBLE, north, 0, field[0], COLUMNS, MPI_DOUBLE, south, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

static void advance(void) {
  const double courant = 0.2, coriolis = 0.01, asselin = 0.01;
  exchange_halos(now[HEIGHT]);
  exchange_halos(now[NORTH]);
  for (int j = 1; j <= ROWS; j++)
    for (int i = 0; i < COLUMNS; i++) {
      int west = (i + COLUMNS - 1) % COLUMNS, east = (i + 1) % COLUMNS;
      double divergence = now[EAST][j][east] - now[EAST][j][west] + now[NORTH][j + 1][i] - now[NORTH][j - 1][i];
      after[HEIGHT][j][i] = before[HEIGHT][j][i] - courant * divergence;
      after[EAST][j][i] = before[EAST][j][i] - courant * (now[HEIGHT][j][east] - now[HEIGHT][j][west]) + coriolis * now[NORTH][j][i];
      after[NORTH][j][i] = before[NORTH][j][i] - courant * (now[HEIGHT][j + 1][i] - now[HEIGHT][j - 1][i]) - coriolis * now[EAST][j][i];
    }
  /* The filter keeps odd and even steps from drifting apart. */
  for (int f = 0; f < FIELDS; f++)
    for (int j = 1; j <= ROWS; j++)
      for (int i = 0; i < COLUMNS; i++) now[f][j][i] += asselin * (before[f][j][i] - 2 * now[f][j][i] + after[f][j][i]);
  field_t *oldest = before;
  before = now, now = after, after = oldest;
}

/* FNV-1a of each rank's interior, summed. */
static uint64_t digest(void) {
  uint64_t hash = UINT64_C(0xcbf29ce484222325) + (uint64_t)rank, sum;
  for (int f = 0; f < FIELDS; f++)
    for (size_t at = 0; at < ROWS * sizeof now[f][1]; at++) hash = (hash ^ ((unsigned char *)now[f])[sizeof now[f][0] + at]) * UINT64_C(0x100000001b3);
  MPI_Allreduce(&hash, &sum, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
  return sum;
}

int main(int argc, char **argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  long steps = argc > 1 ? atol(argv[1]) : 1000;
  for (int j = 1; j <= ROWS; j++)
    for (int i = 0; i < COLUMNS; i++) before[HEIGHT][j][i] = now[HEIGHT][j][i] = exp(-(pow(rank * ROWS + j - 20, 2) + pow(i - 30, 2)) / 50);

  kedge_info_t from;
  MUST(kedge_open_mpi(&k, "leapfrog", MPI_COMM_WORLD) == KEDGE_OK);
  protect_levels();
  MUST(kedge_restore(k, &from) >= 0);
  long step = from.step;
  if (rank == 0) printf("starting at step %ld\n", step);
  while (step < steps) {
    advance();
    if (++step % 100 || step == steps) continue;
    protect_levels();
    MUST(kedge_checkpoint(k, step, 0) >= 0);
  }
  protect_levels();
  MUST(kedge_checkpoint(k, step, KEDGE_REQUIRED) == KEDGE_OK);
  MUST(kedge_wait(k, KEDGE_SAVED, -1, NULL) == KEDGE_OK);
  kedge_close(k);

  uint64_t hash = digest();
  if (rank == 0) printf("step %ld digest %016" PRIx64 "\n", step, hash);
  MPI_Finalize();
}
