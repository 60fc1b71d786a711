/* A model whose set-up reads the file "input", and makes weights whose number it cannot know beforehand.
 * Each rank prints "launch L rank R recalled|computed INPUT", and at the end "sum R N".
 *
 *   STEPS      where the job ends; 6 by default      KEY, KB   the set-up's key, and the size of its weights
 *   HOLD       a step after whose save it waits while the file "hold" exists. It makes "held-LAUNCH-RANK", and rank 0 crashes if "crash" appears
 *   DATED      the set-up follows the restore, and depends on the step: "step" says nothing of that, and "key" has the step's tens in its key
 *              With "unused" it follows the restore, and does not depend on the step
 *   STATE_KB   the size of more state, which it protects only once no file "small" exists
 *   FORGETFUL  the set-up has a result that it does not name */
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static kedge_t *k;
static int64_t input, count, *weights, bias, state[2];
static int rank;

static const char *text(const char *name) { return getenv(name) ? getenv(name) : ""; }
static int64_t number(const char *name, int64_t otherwise) { return *text(name) ? atoll(text(name)) : otherwise; }

static void check(int code) {
  if (code < 0) printf("rank %d failed: %s\n", rank, kedge_error(k)), exit(1);
}

static void field(const char *name, int64_t *values, int64_t extent) {
  kedge_fields(k, &(kedge_field_t){name, values, "i8", 1, &extent, .order = KEDGE_ORDER_C}, 1);
}

static void compute(int64_t date) {
  FILE *file = fopen("input", "r");
  long long read = 1;
  if (file && (fscanf(file, "%lld", &read) != 1 || fclose(file))) exit(1);
  input = read + 1000 * date, count = number("KB", 3000) * 128 + rank + read, bias = 7;
  if (!(weights = malloc((size_t)count * sizeof *weights))) exit(1);
  for (int64_t i = 0; i < count; i++) weights[i] = i % 1009 * input + rank;
}

static void set_up(const char *key, unsigned flags, int64_t date) {
  int code, recalled = 0;
  while (kedge_setting_up(k, key, flags, &code)) {
    size_t bytes = 0;
    if (!(recalled = kedge_is_loading(k))) compute(date);
    else if (check(kedge_saved_size(k, "weights", &bytes)), count = (int64_t)bytes / 8, !(weights = malloc(bytes))) exit(1);
    field("input", &input, 1), field("weights", weights, count);
    if (!*text("FORGETFUL")) field("bias", &bias, 1);
  }
  check(code);
  printf("launch %s rank %d %s %lld %s\n", text("KEDGE_LAUNCH"), rank, recalled ? "recalled" : "computed", (long long)input, kedge_error(k));
}

static void hold(void) {
  char name[64];
  snprintf(name, sizeof name, "held-%s-%d", text("KEDGE_LAUNCH"), rank);
  FILE *file = fopen(name, "w");
  if (!file || fclose(file)) exit(1);
  for (; !access("hold", F_OK); usleep(20000))
    if (rank == 0 && !unlink("crash")) _exit(3);
}

int main(void) {
  char key[32];
  kedge_info_t info;
  setvbuf(stdout, NULL, _IOLBF, 0);
  rank = (int)number("KEDGE_RANK", number("OMPI_COMM_WORLD_RANK", 0));
  check(kedge_open(&k, NULL));
  if (!*text("DATED")) set_up(text("KEY"), 0, 0);
  check(kedge_protect(k, "state", state, sizeof state));
  while (!access("small", F_OK)) usleep(20000);
  size_t ballast = (size_t)number("STATE_KB", 0) * 1024;
  if (ballast) check(kedge_protect(k, "ballast", calloc(1, ballast), ballast));
  check(kedge_restore(k, &info));
  snprintf(key, sizeof key, "%lld", (long long)info.step / 10);
  if (!strcmp(text("DATED"), "step")) set_up("", 0, info.step);
  if (!strcmp(text("DATED"), "unused")) set_up("", 0, 0);
  if (!strcmp(text("DATED"), "key")) set_up(key, KEDGE_ANY_STEP, info.step / 10);
  for (int64_t step = info.step;; step++) {
    if (step >= number("HOLD", -1) && number("HOLD", -1) >= 0) hold();
    if (step >= number("STEPS", 6)) break;
    for (int64_t i = 0; i < count; i++) state[0] = (state[0] * 31 + weights[i] + bias) % 1000000007;
    state[1] = step + 1;
    check(kedge_checkpoint(k, step + 1, KEDGE_REQUIRED));
    check(kedge_wait(k, KEDGE_SAVED, -1, NULL));
  }
  printf("sum %d %lld\n", rank, (long long)state[0]);
  return kedge_close(k);
}
