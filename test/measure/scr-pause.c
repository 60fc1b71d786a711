/* Each rank writes 64 MiB in each of five SCR checkpoints, after a restart that checks every byte. Usage: model own|shared|output.
 * It prints the restart's time and the mean pause. */
#include <fcntl.h>
#include <mpi.h>
#include <scr.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#define MUST(ok) if (!(ok)) fprintf(stderr, "failed: %s\n", #ok), MPI_Abort(MPI_COMM_WORLD, 1)
enum { CELLS = 8 << 20, STEPS = 5 };
static double state[CELLS];

int main(int argc, char **argv) {
  int rank, found, fd, step = 0;
  char name[SCR_MAX_FILENAME], file[32], path[SCR_MAX_FILENAME];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MUST(argc == 2);
  int shared = !strcmp(argv[1], "shared"), flags = SCR_FLAG_CHECKPOINT | (strcmp(argv[1], "output") ? 0 : SCR_FLAG_OUTPUT);
  off_t offset = shared ? rank * (off_t)sizeof state : 0;
  sprintf(file, "restart.%d", shared ? 0 : rank);

  double began = MPI_Wtime(), paused = 0;
  MUST(SCR_Init() == SCR_SUCCESS && SCR_Have_restart(&found, name) == SCR_SUCCESS);
  if (found) {
    MUST(SCR_Start_restart(name) == SCR_SUCCESS && sscanf(name, "step%d", &step) == 1 && SCR_Route_file(file, path) == SCR_SUCCESS);
    MUST((fd = open(path, O_RDONLY)) >= 0 && pread(fd, state, sizeof state, offset) == sizeof state && !close(fd));
    MUST(SCR_Complete_restart(1) == SCR_SUCCESS);
  }
  double restart = MPI_Wtime() - began;
  for (long i = 0; i < CELLS; i++) MUST(state[i] == step * (rank + i / 7.0));

  for (int round = 0; round < STEPS; round++) {
    sprintf(name, "step%d", ++step);
    for (long i = 0; i < CELLS; i++) state[i] = step * (rank + i / 7.0);
    began = MPI_Wtime();
    MUST(SCR_Start_output(name, flags) == SCR_SUCCESS && SCR_Route_file(file, path) == SCR_SUCCESS);
    MUST((fd = open(path, O_WRONLY | O_CREAT, 0600)) >= 0 && pwrite(fd, state, sizeof state, offset) == sizeof state && !close(fd));
    MUST(SCR_Complete_output(1) == SCR_SUCCESS);
    paused += MPI_Wtime() - began;
  }
  MUST(SCR_Finalize() == SCR_SUCCESS);
  if (!rank) printf("step %d restart %.0f pause %.0f", step, restart * 1e3, paused * 1e3 / STEPS);
  MPI_Finalize();
}
