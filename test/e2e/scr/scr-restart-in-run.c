/* An SCR program that checkpoints every 10 steps. When step 35 blows up, it calls its start-up routine again, which reads the newest
 * checkpoint if there is one, and otherwise sets the initial state. It runs 60 steps in all. With an argument it initializes SCR anew first. */
#include <mpi.h>
#include <scr.h>
#include <stdio.h>

#define MUST(call) if ((call) != SCR_SUCCESS) MPI_Abort(MPI_COMM_WORLD, 3)

static int rank, step;

static FILE *open_state(const char *dataset, const char *mode) {
  char name[2 * SCR_MAX_FILENAME], path[SCR_MAX_FILENAME];
  snprintf(name, sizeof name, "%s/rank%d", dataset, rank);
  MUST(SCR_Route_file(name, path));
  return fopen(path, mode);
}

static void start(void) {
  char dataset[SCR_MAX_FILENAME];
  int have;
  step = 0;
  MUST(SCR_Have_restart(&have, dataset));
  if (have) {
    MUST(SCR_Start_restart(dataset));
    FILE *file = open_state(dataset, "r");
    int valid = fscanf(file, "%d", &step) == 1;
    fclose(file);
    MUST(SCR_Complete_restart(valid));
  }
  if (!rank) printf("going on from step %d\n", step);
}

int main(int argc, char **argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MUST(SCR_Init());
  start();
  for (int done = 1; done <= 60; done++) {
    if (++step % 10 == 0) {
      char dataset[32];
      snprintf(dataset, sizeof dataset, "step%d", step);
      MUST(SCR_Start_output(dataset, SCR_FLAG_CHECKPOINT));
      FILE *file = open_state(dataset, "w");
      fprintf(file, "%d\n", step);
      MUST(SCR_Complete_output(!fclose(file)));
    }
    if (done != 35) continue;
    if (argc > 1) MUST(SCR_Finalize() || SCR_Init());
    start();
  }
  MUST(SCR_Finalize());
  MPI_Finalize();
  return 0;
}
