/* Keeps each rank in MPI_Init until all have finished that. Under srun, Open MPI 4.1 may deliver a message to a rank that is
 * not ready for one, which crashes it. Each rank takes a read lock on a byte of the directory $STARTS, since a rehearsal allows no write. */
#include <fcntl.h>
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { MOST_RANKS = 1024 };

static short lock(int fd, int command, short type, off_t byte) {
  struct flock l = {.l_type = type, .l_start = byte, .l_len = 1};
  if (fcntl(fd, command, &l)) perror("lock $STARTS"), abort();
  return l.l_type;
}

int MPI_Init(int *argc, char ***argv) {
  int code = PMPI_Init(argc, argv), rank, size;
  const char *starts = getenv("STARTS"), *step = getenv("PMIX_NAMESPACE"), *restarts = getenv("SLURM_RESTART_COUNT");
  if (code || !starts || !step) return code;
  uint64_t hash = restarts ? atoi(restarts) : 0;
  while (*step) hash = hash * 1000003 + *step++;
  off_t first = hash % (INT64_MAX / MOST_RANKS) * MOST_RANKS;
  int fd = open(starts, O_RDONLY | O_CLOEXEC);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  lock(fd, F_SETLK, F_RDLCK, first + rank);
  for (int other = 0; other < size; other++)
    while (other != rank && lock(fd, F_GETLK, F_WRLCK, first + other) == F_UNLCK) usleep(1000);
  return code;
}
