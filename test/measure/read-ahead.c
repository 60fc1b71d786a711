/* read-ahead MIB SETUP_MS: the ranks share a field that packs to about half. Each sets up, unless this is the first launch, restores, checks its cells, saves the next step,
 * and waits for the advice to stop, or for the file "crash". It appends "step began seconds_in_restore resumed" to "restores", and the time to "stops". */
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#define MUST(ok) if (!(ok)) return fprintf(stderr, "%s: %s\n", #ok, kedge_error(k)), 1

static uint64_t cell(uint64_t i, long step) { return i *= 0x9e3779b97f4a7c15, ((i ^ i >> 31) * 0x9e3779b97f4a7c15 >> 32) + step; }

static double now(void) {
  struct timespec t;
  clock_gettime(CLOCK_REALTIME, &t);
  return t.tv_sec + t.tv_nsec / 1e9;
}

int main(int argc, char **argv) {
  if (argc < 3) return 2;
  double began = now();
  int64_t size = atoi(getenv("KEDGE_SIZE")), rank = atoi(getenv("KEDGE_RANK"));
  int64_t all = atol(argv[1]) << 17, first = all * rank / size, own = all * (rank + 1) / size - first;
  uint64_t *u = memset(malloc(8 * own), 1, 8 * own);
  struct stat earlier;
  if (!stat("restores", &earlier) && earlier.st_size) usleep(1000 * atol(argv[2]));
  kedge_t *k;
  kedge_info_t from;
  MUST(!kedge_open(&k, NULL));
  MUST(!kedge_protect_block(k, "u", u, "u8", 1, &own, KEDGE_ORDER_C, &(kedge_block_t){.global_shape = &all, .offset = &first}));
  double called = now();
  MUST(kedge_restore(k, &from) >= 0);
  double resumed = now();
  for (long i = 0; i < own; u[i] = cell(first + i, from.step + 1), i++) MUST(!from.step || u[i] == cell(first + i, from.step));
  MUST(!kedge_checkpoint(k, from.step + 1, KEDGE_REQUIRED) && !kedge_wait(k, KEDGE_SAVED, -1, NULL));
  FILE *restores = fopen("restores", "a");
  fprintf(restores, "%ld %.3f %.3f %.3f\n", (long)from.step, began, resumed - called, resumed), fclose(restores);
  for (unsigned advice = 0; !(advice & KEDGE_STOP_NOW) && !from.step; kedge_advise(k, &advice)) {
    if (!unlink("crash")) return 1;
    usleep(20000);
  }
  FILE *stops = fopen("stops", "a");
  for (long i = 0; i < own; i++) u[i]++;
  fprintf(stops, "%.3f\n", now()), fclose(stops);
  MUST(from.step || (!kedge_checkpoint(k, 2, KEDGE_REQUIRED) && !kedge_wait(k, KEDGE_SAVED, -1, NULL)));
  return kedge_close(k);
}
