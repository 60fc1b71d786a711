/* A coupled SCR program whose ocean and ice each read their own file of the newest checkpoint, in a restart phase of their own.
 * With an argument they share one phase. Each launch takes 10 steps and a checkpoint. */
#include <mpi.h>
#include <scr.h>
#include <stdio.h>

#define MUST(call) if ((call) != SCR_SUCCESS) MPI_Abort(MPI_COMM_WORLD, 3)

static int rank, steps[2];

static FILE *open_part(int part, const char *mode) {
  char name[64], path[SCR_MAX_FILENAME];
  snprintf(name, sizeof name, "restart/%s.%d", part ? "ice" : "ocean", rank);
  MUST(SCR_Route_file(name, path));
  return fopen(path, mode);
}

static void start(int first, int last) {
  int have, valid = 1;
  MUST(SCR_Have_restart(&have, NULL));
  if (!have) return;
  MUST(SCR_Start_restart(NULL));
  for (int part = first; part <= last; part++) {
    FILE *file = open_part(part, "r");
    valid &= fscanf(file, "%d", &steps[part]) == 1;
    fclose(file);
  }
  MUST(SCR_Complete_restart(valid));
}

int main(int argc, char **argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MUST(SCR_Init());
  if (argc > 1) start(0, 1);
  else start(0, 0), start(1, 1);
  MUST(SCR_Start_output(NULL, SCR_FLAG_CHECKPOINT));
  for (int part = 0; part < 2; part++) {
    FILE *file = open_part(part, "w");
    fprintf(file, "%d\n", steps[part] += 10);
    fclose(file);
  }
  MUST(SCR_Complete_output(1));
  MUST(SCR_Finalize());
  if (!rank) printf("saved ocean %d and ice %d\n", steps[0], steps[1]);
  MPI_Finalize();
  return 0;
}
