/* two-ways SECONDS [in-step]: rank 0 appends each step to the file "own", and prints it too. Every rank opens that file, and saves after a wait.
 * With in-step, it reads a byte before each save. */
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
  const char *rank = getenv("KEDGE_RANK") ?: getenv("OMPI_COMM_WORLD_RANK") ?: getenv("SLURM_PROCID");
  FILE *own = fopen("own", "a");
  kedge_t *k;
  int step = 0;
  if (argc < 2 || !own) return 2;
  rewind(own); /* If rank 0 has already written, fopen leaves another rank at an offset, which passes for a write. */
  if (kedge_open(&k, NULL) || kedge_protect(k, "step", &step, sizeof step) || kedge_restore(k, NULL) < 0) return fputs(kedge_error(k), stderr), 1;
  sleep((unsigned)atoi(argv[1]));
  while (step < 3) {
    step++;
    if (!rank || !atoi(rank)) fprintf(own, "%d\n", step), printf("printed %d\n", step), fflush(stdout);
    if (argc > 2) getchar();
    if (kedge_checkpoint(k, step, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_SAVED, 60, NULL)) return fputs(kedge_error(k), stderr), 1;
  }
  return kedge_close(k) < 0;
}
