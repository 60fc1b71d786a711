/* marcher LAST MIB STEP_MS EVERY [SETUP_MS]: the manual's loop, with a state that does not compress and that proves its step.
 * Rank 0 appends "step time place" to the file "steps", which no restore cuts back. The file "finish" makes a step the last. */
#include <kedge_mpi.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

#define MUST(ok) if (!(ok)) fprintf(stderr, "marcher: %s: %s\n", #ok, kedge_error(k)), MPI_Abort(MPI_COMM_WORLD, 1)

static uint64_t mix(uint64_t x) {
  for (int i = 0; i < 3; i++) x = (x ^ x >> 31) * 0x9e3779b97f4a7c15u + 1;
  return x;
}

int main(int argc, char **argv) {
  if (argc < 5) return 2;
  int rank, finish = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  long last = atol(argv[1]), words = atol(argv[2]) << 17, every = atol(argv[4]);
  uint64_t *state = malloc(8 * words), sum = 0;
  for (long i = 0; i < words; i++) sum -= state[i] = mix(rank * words + i);
  if (argc > 5) usleep(1000 * atol(argv[5]));
  kedge_t *k;
  kedge_info_t from;
  MUST(kedge_open_mpi(&k, "marcher", MPI_COMM_WORLD) == KEDGE_OK);
  MUST(kedge_protect(k, "state", state, 8 * words) == KEDGE_OK);
  MUST(kedge_restore(k, &from) >= 0);
  long step = from.step;
  for (long i = 0; i < words; i++) sum += state[i];
  MUST(sum == (uint64_t)step * (step + 1) / 2);
  FILE *steps = rank ? NULL : fopen("steps", "a");
  for (unsigned advice = 0; step < last && !finish && !(advice & KEDGE_STOP_NOW);) {
    usleep(1000 * atol(argv[3]));
    step++, state[mix(step) % words] += step;
    struct timespec t;
    clock_gettime(CLOCK_REALTIME, &t);
    if (steps) fprintf(steps, "%ld %ld.%03ld %s\n", step, t.tv_sec, t.tv_nsec / 1000000, getenv("PLACE")), fflush(steps);
    finish = !access("finish", F_OK);
    MPI_Bcast(&finish, 1, MPI_INT, 0, MPI_COMM_WORLD);
    kedge_advise_mpi(k, &advice, MPI_COMM_WORLD);
    if (step % every == 0 && !(advice & KEDGE_STOP_NOW)) MUST(kedge_checkpoint(k, step, 0) >= 0);
  }
  MUST(kedge_checkpoint(k, step, KEDGE_REQUIRED) == KEDGE_OK);
  MUST(kedge_wait(k, KEDGE_SAVED, -1, NULL) == KEDGE_OK);
  kedge_close(k);
  return MPI_Finalize();
}
