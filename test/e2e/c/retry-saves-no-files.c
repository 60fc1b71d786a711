/* Keeps a counter in a region, and its field in a file. A checkpoint call that fails is tried again with the same step. */
#include <kedge.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
  kedge_t *k;
  kedge_info_t from;
  char path[PATH_MAX];
  long step = 0, field = 0;
  if (kedge_open(&k, NULL) || kedge_protect(k, "step", &step, sizeof step) || kedge_restore(k, &from) < 0) return puts(kedge_error(k)), 3;
  if (argc > 1) {
    FILE *f = kedge_read_path(k, "field", path, sizeof path) ? NULL : fopen(path, "r");
    if (f && fscanf(f, "%ld", &field) == 1) printf("restored step %ld with field %ld\n", step, field);
    else printf("restored step %ld with no field: %s\n", step, kedge_error(k));
    return kedge_close(k), 0;
  }
  while (++step <= 2) {
    FILE *f = kedge_write_path(k, "field", path, sizeof path) ? NULL : fopen(path, "w");
    if (!f || fprintf(f, "%ld\n", step) < 0 || fclose(f)) return 3;
    if (step == 2) {
      fclose(fopen("ready", "w"));
      while (access("go", F_OK)) usleep(20000);
    }
    int code;
    for (int tries = 0; tries < 20 && (code = kedge_checkpoint(k, step, KEDGE_REQUIRED)) != KEDGE_OK; tries++) {
      printf("call %ld failed with %d: %s\n", step, code, kedge_error(k));
      fflush(stdout);
      while (access("back", F_OK)) usleep(20000);
    }
    if (!code) code = kedge_wait(k, KEDGE_DURABLE, -1, NULL);
    printf("step %ld: %s\n", step, code ? kedge_error(k) : "durable");
  }
  return kedge_close(k), 0;
}
