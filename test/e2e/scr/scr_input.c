/* An SCR program that adds a rate to its sum twice, and checkpoints each time. It routes the file input/rate during its restart.
 * If that fails it takes a rate of 1, or with FORM set, exits. */
#include <mpi.h>
#include <scr.h>
#include <stdio.h>
#include <stdlib.h>
static int get(const char *name, int *value) {
  char path[SCR_MAX_FILENAME];
  FILE *file = SCR_Route_file(name, path) == SCR_SUCCESS ? fopen(path, "r") : NULL;
  return file && fscanf(file, "%d", value) == 1 && !fclose(file);
}
int main(int argc, char **argv) {
  char name[SCR_MAX_FILENAME], path[SCR_MAX_FILENAME];
  int have, sum = 0, rate = 1, ok = 1;
  MPI_Init(&argc, &argv);
  if (SCR_Init() || SCR_Have_restart(&have, name)) return 3;
  if (have) SCR_Start_restart(name), ok = get("restart/state", &sum);
  if (!get("input/rate", &rate) && getenv("FORM")) return puts("no input"), 4;
  if (have && SCR_Complete_restart(ok)) return 5;
  for (int i = 0; i < 2; i++) {
    sprintf(name, "sum%d", sum += rate);
    SCR_Start_output(name, SCR_FLAG_CHECKPOINT);
    FILE *file = SCR_Route_file("restart/state", path) ? NULL : fopen(path, "w");
    if (SCR_Complete_output(file && fprintf(file, "%d\n", sum) > 0 && !fclose(file))) return 6;
  }
  printf("sum %d\n", sum);
  return SCR_Finalize() | MPI_Finalize();
}
