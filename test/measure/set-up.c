/* set-up MODE STATE_MIB SET_UP_MIB SECONDS: a model whose set-up takes that long, and is computed at each launch, remembered, or protected.
 * Each rank appends "up TIME" to the file "times" once it could take a step, and "saved SECONDS" for each checkpoint. */
#include <kedge.h>
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static kedge_t *k;

static double now(void) {
  struct timespec t;
  clock_gettime(CLOCK_REALTIME, &t);
  return (double)t.tv_sec + (double)t.tv_nsec / 1e9;
}

static int check(int code) {
  if (code < 0) fprintf(stderr, "%s\n", kedge_error(k)), exit(1);
  return code;
}

static void tell(const char *what, double value) {
  FILE *file = fopen("times", "a");
  if (!file || fprintf(file, "%s %f\n", what, value) < 0 || fclose(file)) exit(1);
}

static void fill(double *values, int64_t count) {
  for (int64_t i = 0; i < count; i++) values[i] = sqrt((double)(i + getpid()));
}

int main(int argc, char **argv) {
  if (argc != 5) return 2;
  int64_t states = atoll(argv[2]) << 17, weights = atoll(argv[3]) << 17;
  double *state = malloc((size_t)states * 8), *weight = malloc((size_t)weights * 8);
  kedge_info_t info;
  int code;
  check(kedge_open(&k, NULL));
  if (!strcmp(argv[1], "remember")) {
    double began = now(), computing = 0;
    while (kedge_setting_up(k, "", 0, &code)) {
      double entered = now();
      if (!kedge_is_loading(k)) fill(weight, weights), sleep((unsigned)atoi(argv[4])), computing = now() - entered;
      kedge_fields(k, &(kedge_field_t){"weights", weight, "f8", 1, &weights, .order = KEDGE_ORDER_C}, 1);
    }
    check(code), tell(computing > 0 ? "remembering" : "recalling", now() - began - computing);
  } else if (!strcmp(argv[1], "compute") || check(kedge_probe(k, NULL)) == KEDGE_NONE) {
    fill(weight, weights), sleep((unsigned)atoi(argv[4]));
  }
  if (!strcmp(argv[1], "protect")) check(kedge_protect_array(k, "weights", weight, "f8", 1, &weights, KEDGE_ORDER_C));
  check(kedge_protect_array(k, "state", state, "f8", 1, &states, KEDGE_ORDER_C));
  if (check(kedge_restore(k, &info)) == KEDGE_NONE) fill(state, states);
  tell("up", now());
  for (int64_t step = info.step + 1; step <= 5; step++) {
    sleep(1);
    double began = now();
    check(kedge_checkpoint(k, step, KEDGE_REQUIRED)), check(kedge_wait(k, KEDGE_SAVED, -1, NULL));
    if (step > 1) tell("saved", now() - began);
    check(kedge_wait(k, KEDGE_DURABLE, -1, NULL));
  }
  tell("done", 0);
  for (;;) pause();
}
