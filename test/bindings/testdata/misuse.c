/* Protects a region of BYTES, restores it and saves it, and prints the first result
 * that is not a success. It must always reach its last line. Usage: misuse BYTES [overlap | fresh] */
#include <kedge_mpi.h>
#include <stdlib.h>

static kedge_t *k;

static int report(const char *call, int result) {
  if (result != KEDGE_OK) printf("%s %d: %s\n", call, result, kedge_error(k));
  return result != KEDGE_OK;
}

int main(int argc, char **argv) {
  static char state[8192];
  kedge_info_t from = {0, 0};
  int result = KEDGE_NONE, fresh = argc > 2 && !strcmp(argv[2], "fresh");
  MPI_Init(&argc, &argv);

  if (report("open", kedge_open_mpi(&k, "misuse", MPI_COMM_WORLD))) goto done;
  if (report("protect", kedge_protect(k, "salt", state, atol(argv[1])))) goto done;
  if (argc > 2 && !fresh && report("protect", kedge_protect(k, "heat", state + 1, 8))) goto done;
  if (!fresh && (result = kedge_restore(k, &from)) != KEDGE_NONE && report("restore", result)) goto done;
  printf("state %d\n", state[0]++);
  result = kedge_checkpoint(k, from.step + 1, KEDGE_REQUIRED);
  if (result != KEDGE_SKIPPED && report("checkpoint", result)) goto done;
  result = kedge_wait(k, KEDGE_SAVED, 120, NULL);
  report("wait", result);
done:
  if (fresh && result < 0) printf("again %d\n", kedge_checkpoint(k, 2, KEDGE_REQUIRED));
  MPI_Barrier(MPI_COMM_WORLD);
  kedge_close(k);
  puts("survived");
  MPI_Finalize();
}
