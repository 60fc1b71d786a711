/* One rank with 64 MiB of state and ten outputs. Each launch adds ten steps, and each step adds MIB/10 of rows to the first output and one row
 * to the others. Usage: model none|path|launch MIB. It prints the median pause and time to saved, and the times of its restore, pin and close. */
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

#define MUST(ok) if (!(ok)) fprintf(stderr, "%s: %s\n", #ok, kedge_error(k)), exit(1)
enum { CELLS = 8 << 20, OUTPUTS = 10, STEPS = 10, ROW = 64 };
static double state[CELLS];

static double milliseconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1e3 + now.tv_nsec / 1e6;
}

static int ascending(const void *a, const void *b) { return (*(const double *)a > *(const double *)b) - (*(const double *)a < *(const double *)b); }

static double median(double *times) {
  qsort(times, STEPS, sizeof *times, ascending);
  return times[STEPS / 2];
}

int main(int argc, char **argv) {
  if (argc != 3) return 2;
  int outputs = strcmp(argv[1], "none") ? OUTPUTS : 0;
  long rows = (atol(argv[2]) << 20) / STEPS / ROW;
  static char paths[OUTPUTS][4096];
  FILE *files[OUTPUTS];
  kedge_t *k;
  kedge_info_t from;
  MUST(kedge_open(&k, &(kedge_options_t){.job = "outputs", .size = 1}) == KEDGE_OK);
  MUST(kedge_protect(k, "state", state, sizeof state) == KEDGE_OK);
  for (int i = 0; i < outputs; i++) {
    char name[16];
    sprintf(name, "rows%c.txt", '0' + i);
    strcpy(paths[i], name);
    if (!strcmp(argv[1], "path")) MUST(kedge_output_path(k, name, paths[i], sizeof paths[i]) == KEDGE_OK);
  }
  double began = milliseconds();
  MUST(kedge_restore(k, &from) >= 0);
  double restore = milliseconds() - began, pauses[STEPS], saves[STEPS];
  for (long i = 0; i < CELLS; i++) MUST(state[i] == from.step * (i / 7.0));
  for (int i = 0; i < outputs; i++) MUST(files[i] = fopen(paths[i], "a"));

  long step = from.step;
  for (int round = 0; round < STEPS; round++) {
    step++;
    for (long i = 0; i < CELLS; i++) state[i] = step * (i / 7.0);
    for (int i = 0; i < outputs; i++)
      for (long row = 0; row < (i ? 1 : rows); row++) fprintf(files[i], "%31ld %31ld\n", step, row);
    began = milliseconds();
    MUST(kedge_checkpoint(k, step, round == STEPS - 1 ? KEDGE_PIN : 0) == KEDGE_OK);
    pauses[round] = milliseconds() - began;
    MUST(kedge_wait(k, KEDGE_SAVED, -1, NULL) == KEDGE_OK);
    saves[round] = milliseconds() - began;
  }
  double pin = pauses[STEPS - 1];
  began = milliseconds();
  if (kedge_close(k) != KEDGE_OK) return 1;
  printf("restore %.0f pause %.1f saved %.0f pin %.0f close %.0f", restore, median(pauses), median(saves), pin, milliseconds() - began);
}
