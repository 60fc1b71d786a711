/* An MPI job in which every rank's state depends on every other's, so one wrong
 * byte in a restore changes the result. It runs until the file "finish" exists. */
#include <inttypes.h>
#include <stdio.h>
#include <unistd.h>

#include <kedge_mpi.h>

enum { WORDS = 1 << 16, EVERY = 10 };
static uint64_t state[WORDS];
static kedge_t *k;

static void check(int code) {
  if (code >= 0) return;
  fprintf(stderr, "ring: %s\n", kedge_error(k));
  MPI_Abort(MPI_COMM_WORLD, 1);
}

static uint64_t sum_of_all(void) {
  uint64_t mine = 0, all;
  for (int i = 0; i < WORDS; i++) mine += state[i] ^ state[i] >> 29;
  MPI_Allreduce(&mine, &all, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
  return all;
}

int main(int argc, char **argv) {
  int rank, finish = 0;
  unsigned advice = 0;
  char host[64];
  kedge_info_t from = {0, 0};
  kedge_status_t status;

  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  setvbuf(stdout, NULL, _IOLBF, 0);
  gethostname(host, sizeof host);
  for (int i = 0; i < WORDS; i++) state[i] = (uint64_t)rank * WORDS + i;
  check(kedge_open_mpi(&k, "ring", MPI_COMM_WORLD));
  check(kedge_protect(k, "state", state, sizeof state));
  check(kedge_restore(k, &from));
  printf("rank %d on %s from step %" PRId64 "\n", rank, host, from.step);

  int64_t step = from.step, told = from.step;
  while (!finish && !(advice & KEDGE_STOP_NOW)) {
    uint64_t all = sum_of_all();
    for (int i = 0; i < WORDS; i++) state[i] = state[i] * 6364136223846793005u + all;
    step++;
    usleep(20000);

    finish = access("finish", F_OK) == 0;
    MPI_Bcast(&finish, 1, MPI_INT, 0, MPI_COMM_WORLD);
    check(kedge_advise_mpi(k, &advice, MPI_COMM_WORLD));
    if (finish || advice & KEDGE_STOP_NOW) {
      check(kedge_checkpoint(k, step, KEDGE_REQUIRED));
    } else if (step % EVERY == 0) {
      check(kedge_checkpoint(k, step, 0));
    }
    check(kedge_status(k, &status));
    if (rank == 0 && status.saved.step > told) printf("saved step %" PRId64 "\n", told = status.saved.step);
  }
  uint64_t all = sum_of_all();
  if (rank == 0) printf("%s at step %" PRId64 " with %" PRIu64 "\n", finish ? "finished" : "stopped", step, all);
  check(kedge_close(k));
  return MPI_Finalize();
}
