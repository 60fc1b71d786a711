/* seasons LAST: at each step up to LAST, each rank in turn adds STEP.RANK to "shared" and to own-STEP.RANK, and withdraws both. Every step is saved.
 * With $LOST it then adds a row to "shared" that no checkpoint has. */
#include <kedge_mpi.h>
#include <stdlib.h>

static kedge_t *k;

static void check(int code) {
  if (code < 0) puts(kedge_error(k)), MPI_Abort(MPI_COMM_WORLD, 1);
}

static void add_row(const char *name, const char *row) {
  char path[4096];
  check(kedge_output_path(k, name, path, sizeof path));
  FILE *out = fopen(path, "a");
  fprintf(out, "%s\n", row), fclose(out);
  check(kedge_unprotect(k, name));
}

static void save(int64_t step) { check(kedge_checkpoint(k, step, KEDGE_REQUIRED)), check(-abs(kedge_wait(k, KEDGE_SAVED, 60, NULL))); }

int main(int argc, char **argv) {
  char name[32];
  int rank, size;
  int64_t step = 0, one = 1;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &size);
  check(kedge_open_mpi(&k, NULL, MPI_COMM_WORLD)), check(kedge_protect_same(k, "step", &step, "i8", 1, &one, 'C')), check(kedge_restore(k, NULL));
  for (save(step); step < atoi(argv[1]); save(step)) {
    snprintf(name, sizeof name, "own-%d.%d", (int)++step, rank);
    for (int turn = 0; MPI_Barrier(MPI_COMM_WORLD), turn < size; turn++)
      if (turn == rank) add_row("shared", name + 4), add_row(name, name + 4);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (getenv("LOST") && !rank) add_row("shared", "lost");
  kedge_close(k);
  return MPI_Finalize();
}
