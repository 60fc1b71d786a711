/* A VeloC program of one rank. It adds a row to "rows" at each of 20 steps, and every fifth step saves each name that its arguments give.
 * Launch N is killed after step $DEATH_N. */
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <veloc.h>

#define MUST(call) if ((call) != VELOC_SUCCESS) exit(3)

int main(int argc, char **argv) {
  char variable[32];
  snprintf(variable, sizeof variable, "DEATH_%s", getenv("KEDGE_LAUNCH"));
  int step = 0, death = getenv(variable) ? atoi(getenv(variable)) : -1;
  MPI_Init(&argc, &argv);
  FILE *out = fopen("rows", "w");
  MUST(VELOC_Init(MPI_COMM_WORLD, "veloc.cfg"));
  MUST(VELOC_Mem_protect(0, &step, 1, sizeof step));
  int version = VELOC_Restart_test(argv[argc - 1], 0);
  for (int i = 1; version > 0 && i < argc; i++) MUST(VELOC_Restart(argv[i], version));
  while (step < 20) {
    fprintf(out, "%d\n", ++step);
    fflush(out);
    if (step == death) raise(SIGKILL);
    if (step % 5) continue;
    for (int i = 1; i < argc; i++) MUST(VELOC_Checkpoint(argv[i], step));
    MUST(VELOC_Checkpoint_wait());
  }
  MUST(VELOC_Finalize(1));
  return MPI_Finalize();
}
