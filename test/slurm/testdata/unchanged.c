/* An MPI model that knows nothing of Kedge: unchanged DIR FROM STEPS.
 *
 * Its restart set is a file for each rank in DIR, reopened for each field, and one
 * file in the working directory that all ranks write. Rank 0 appends to "track".
 * It waits after a set while the file hold.STEP exists. The file "poison" spoils its
 * state at the step written there, and it notices only after step 70. */
#include <fcntl.h>
#include <inttypes.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { FIELDS = 3, WORDS = 1 << 14, EVERY = 10 };
static uint64_t state[FIELDS][WORDS], spoilt;
static int rank, size;

static void move(int writing, const char *path, void *data, size_t bytes, off_t offset) {
  int fd = open(path, writing ? O_WRONLY | O_CREAT : O_RDWR, 0666);
  if ((writing ? pwrite(fd, data, bytes, offset) : pread(fd, data, bytes, offset)) != (ssize_t)bytes || close(fd)) perror(path), exit(1);
}

static void restart_files(int writing, const char *dir, long step) {
  char path[4096];
  snprintf(path, sizeof path, "%s/part.%06ld.%d", dir, step, rank);
  for (int f = 1; f < FIELDS; f++) move(writing, path, state[f], sizeof state[f], (f - 1) * sizeof state[f]);
  move(writing, path, &spoilt, sizeof spoilt, (FIELDS - 1) * sizeof state[0]);
  snprintf(path, sizeof path, "whole.%06ld", step);
  /* From the end, so that the file has its full size from the first. */
  for (int turn = size - 1; turn >= 0; turn--, MPI_Barrier(MPI_COMM_WORLD))
    if (turn == rank) move(writing, path, state[0], sizeof state[0], rank * sizeof state[0]);
}

int main(int argc, char **argv) {
  long from = atol(argv[2]), steps = atol(argv[3]), poison = -1;
  char hold[32];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  FILE *track = rank ? NULL : fopen("track", "a"), *forcing = fopen("poison", "r");
  if (forcing && fscanf(forcing, "%ld", &poison) != 1) return 1;
  for (int i = 0; i < FIELDS * WORDS; i++) state[i / WORDS][i % WORDS] = (uint64_t)rank << 32 | i;
  if (from) restart_files(0, argv[1], from);

  for (long step = from + 1; step <= steps; step++) {
    uint64_t mine = 0, all;
    if (spoilt && step == 7 * EVERY + 1) return 3;
    spoilt |= step == poison;
    for (int i = 0; i < FIELDS * WORDS; i++) mine += state[i / WORDS][i % WORDS] >> 7;
    MPI_Allreduce(&mine, &all, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
    for (int i = 0; i < FIELDS * WORDS; i++) state[i / WORDS][i % WORDS] = state[i / WORDS][i % WORDS] * 6364136223846793005u + all + spoilt;
    usleep(20000);
    if (track) fprintf(track, "%ld %" PRIu64 "\n", step, all), fflush(track);
    if (step % EVERY == 0) restart_files(1, argv[1], step);
    snprintf(hold, sizeof hold, "hold.%ld", step);
    while (!access(hold, F_OK)) usleep(20000);
  }
  return MPI_Finalize();
}
