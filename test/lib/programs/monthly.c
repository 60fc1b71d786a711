/* monthly --until 2030-MM-01: an MPI model with 30 steps a month from January on, which saves every 10 and adds a row to days.txt at each.
 * It checks what it restores. While there is a file hold.STEP it stands after that step, and still follows the advice to stop. */
#include <kedge_mpi.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#define MUST(ok) if (!(ok)) fprintf(stderr, "monthly: %s\n", kedge_error(k)), MPI_Abort(MPI_COMM_WORLD, 1)

static kedge_t *k;
static int rank;

static int must_stop(long step) {
  char name[32];
  snprintf(name, sizeof name, "hold.%ld", step);
  for (int told = 0;; told = 1, usleep(50000)) {
    unsigned advice;
    int held = !access(name, F_OK);
    MPI_Bcast(&held, 1, MPI_INT, 0, MPI_COMM_WORLD);
    kedge_advise_mpi(k, &advice, MPI_COMM_WORLD);
    if (advice & KEDGE_STOP_NOW || !held) return advice & KEDGE_STOP_NOW;
    if (!rank && !told) printf("held at step %ld\n", step);
  }
}

static void save(long step) {
  MUST(kedge_checkpoint(k, step, KEDGE_REQUIRED) == KEDGE_OK);
  MUST(kedge_wait(k, KEDGE_SAVED, -1, NULL) == KEDGE_OK);
}

int main(int argc, char **argv) {
  int month;
  if (argc != 3 || sscanf(argv[2], "2030-%d-01", &month) != 1) return 2;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  setvbuf(stdout, NULL, _IOLBF, 0);
  char path[4096];
  long sum = 0, last = 30 * (month - 1);
  kedge_info_t from;
  MUST(kedge_open_mpi(&k, "monthly", MPI_COMM_WORLD) == KEDGE_OK);
  MUST(kedge_protect(k, "sum", &sum, sizeof sum) == KEDGE_OK);
  MUST(rank || kedge_output_path(k, "days.txt", path, sizeof path) == KEDGE_OK);
  MUST(kedge_restore(k, &from) >= 0);
  long step = from.step;
  if (sum != (rank + 1) * step * (step + 1) / 2) abort();
  FILE *days = rank ? NULL : fopen(path, "a");
  if (!rank) printf("from step %ld until step %ld\n", step, last);
  while (step < last) {
    sum += (rank + 1) * ++step;
    if (days) fprintf(days, "%ld\n", step), fflush(days);
    if (must_stop(step)) break;
    if (step % 10 == 0 && step < last) save(step);
  }
  save(step);
  if (days) fclose(days);
  MUST(kedge_close(k) == KEDGE_OK);
  return MPI_Finalize();
}
