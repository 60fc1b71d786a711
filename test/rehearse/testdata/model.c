/* A model with the flaw that FLAW names: model STEPS. It appends to track.txt, and ends by writing $RESULT or result.txt. */
#include <inttypes.h>
#include <kedge_mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static char path[4096] = "track.txt";

#define MUST(ok) if (!(ok)) perror(#ok), MPI_Abort(MPI_COMM_WORLD, 1)

enum { CELLS = 600, EVERY = 10 };

static int has(const char *flaw) { return getenv("FLAW") && strstr(getenv("FLAW"), flaw); }

int main(int argc, char **argv) {
  int rank, size;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  int64_t steps = atol(argv[1]), global = CELLS, cells = CELLS / size, offset = rank * cells, counter = 0, seed = 0;
  static uint64_t u[CELLS];
  kedge_t *k;
  kedge_info_t from;
  MUST(kedge_open_mpi(&k, "model", MPI_COMM_WORLD) == KEDGE_OK);
  MUST(kedge_protect_block(k, "u", u, "u8", 1, &cells, KEDGE_ORDER_C, &(kedge_block_t){.global_shape = &global, .offset = &offset}) == KEDGE_OK);
  if (has("seed")) seed = getpid(), kedge_protect(k, "seed", &seed, sizeof seed);
  if (rank == 0 && !has("uncut")) MUST(kedge_output_path(k, "track.txt", path, sizeof path) == KEDGE_OK);
  MUST(kedge_restore(k, &from) >= 0);
  MUST(!(has("crash") && from.step));
  FILE *track = rank == 0 ? fopen(path, from.step ? "a" : "w") : NULL;
  struct timespec now;
  if (has("dated") && rank == 0 && timespec_get(&now, TIME_UTC)) fprintf(fopen("log.txt", "w"), "%ld.%ld\n", now.tv_sec, now.tv_nsec);
  if (has("bound")) steps += from.step;
  if (has("stray") && from.step) fclose(fopen("stray.txt", "w"));
  for (int64_t step = from.step + 1; step <= steps; step++) {
    counter++;
    for (int64_t i = 0; i < cells; i++) u[i] = u[i] * 31 + (uint64_t)(offset + i + (has("counter") ? counter : has("ranks") ? size : step));
    if (track) fprintf(track, "%" PRId64 " %" PRIu64 "\n", step, u[0]), fflush(track);
    unsigned advice = step % EVERY == 0;
    if (has("advised")) kedge_advise_mpi(k, &advice, MPI_COMM_WORLD);
    if (advice || step == steps) MUST(kedge_checkpoint(k, step, step == steps ? KEDGE_REQUIRED : 0) >= 0);
  }
  kedge_close(k);
  if (rank == 0) {
    FILE *result = fopen(getenv("RESULT") ? getenv("RESULT") : "result.txt", "w");
    MUST(result);
    fprintf(result, "%" PRIu64 "\n%" PRId64 " steps\n", u[0], has("tally") ? counter : steps);
    fclose(result);
    printf("%" PRId64 " steps\n", has("tally") ? counter : steps);
  }
  /* Open MPI 4.1's mpirun can hang or crash if a rank aborts while another is in MPI_Finalize. */
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
}
