/* second-opener [writes]: rank 0 appends a row to the file "own". Rank 1 then opens that too, and perhaps writes a row that it does not flush. Both save. */
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

int main(int argc, char **argv) {
  kedge_t *k;
  int rank = atoi(getenv("KEDGE_RANK"));
  if (kedge_open(&k, NULL) || kedge_protect(k, "rank", &rank, sizeof rank) || kedge_restore(k, NULL) < 0) return fputs(kedge_error(k), stderr), 1;
  for (struct stat info; rank && (stat("own", &info) || !info.st_size);) usleep(10000);
  FILE *own = fopen("own", "a");
  if (!rank) fputs("row\n", own), fflush(own);
  else if (argc > 1) fputs(argv[1], own);
  if (kedge_checkpoint(k, 1, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_SAVED, 200, NULL)) return fputs(kedge_error(k), stderr), 1;
  return kedge_close(k) < 0;
}
