/* Keeps each rank in MPI_Init until all have finished that. Under srun, Open MPI 4.1 may deliver
 * a message to a rank that is not ready for one, which crashes it. The ranks count themselves in $STARTS. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int MPI_Init(int *argc, char ***argv) {
  int code = PMPI_Init(argc, argv), size;
  const char *starts = getenv("STARTS"), *step = getenv("PMIX_NAMESPACE"), *restarts = getenv("SLURM_RESTART_COUNT");
  if (code || !starts || !step) return code;
  char path[4096];
  snprintf(path, sizeof path, "%s/%s.%s", starts, step, restarts ? restarts : "0");
  int fd = open(path, O_WRONLY | O_CREAT | O_APPEND, 0600); /* a rehearsal allows no such write */
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  if (fd >= 0 && write(fd, ".", 1) == 1)
    while (lseek(fd, 0, SEEK_END) < size) usleep(1000);
  if (fd >= 0) close(fd);
  return code;
}
