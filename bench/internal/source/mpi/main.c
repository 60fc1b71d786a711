/* A bulk-synchronous job that rewrites every word of its state in every step.
 * Rank 0 prints one "name value" line for each figure, which the driver collects. */
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

#include "../ocean/ocean.h"
#include "bench.h"

#include "../job/waits.h"

/* With BENCH_WORK=memory the state is an ocean. Otherwise a step applies a linear congruential generator
 * this often to each word. The words look random, and their value at any step has a closed form. */
enum { ROUNDS = 2 };
static const uint64_t MULTIPLIER = 6364136223846793005u, INCREMENT = 1442695040888963407u;

struct region regions[REGIONS];
static MPI_Comm comm;
static int rank, step;
static bool ocean;

const char *setting(const char *name) {
  char variable[64];
  snprintf(variable, sizeof variable, "BENCH_%s", name);
  require(getenv(variable), variable);
  return getenv(variable);
}

double number(const char *name) { return atof(setting(name)); }

void require(bool ok, const char *what) {
  if (ok) return;
  fprintf(stderr, "benchmark failed: %s\n", what);
  MPI_Abort(MPI_COMM_WORLD, 1);
}

bool everywhere(bool ok) {
  int all = ok;
  MPI_Allreduce(MPI_IN_PLACE, &all, 1, MPI_INT, MPI_LAND, comm);
  return all;
}

static double slowest(double seconds) {
  MPI_Allreduce(MPI_IN_PLACE, &seconds, 1, MPI_DOUBLE, MPI_MAX, comm);
  return seconds;
}

static void report(const char *name, double value) {
  if (rank == 0) printf("@ %s %.9f\n", name, value);
}

static double start_together(void) {
  MPI_Barrier(comm);
  return MPI_Wtime();
}

static uint64_t initial_word(int field, size_t index) {
  if (ocean) return ocean_word((uint64_t)rank * FIELDS + field, index, 0);
  uint64_t x = ((uint64_t)rank * FIELDS + field + 1) << 40 | index;
  x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9u;
  x = (x ^ x >> 27) * 0x94d049bb133111ebu;
  return x ^ x >> 31;
}

static void allocate(void) {
  double share = number("UNEVEN") ? uneven_share(rank) : 1;
  ocean = !strcmp(setting("WORK"), "memory");
  size_t bytes = (size_t)(number("BYTES") * share / FIELDS) & ~(size_t)7;
  for (int field = 0; field < FIELDS; field++) {
    uint64_t *words = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    require(words != MAP_FAILED, "out of memory");
    /* For every library alike, as on a node whose transparent huge pages are set to "always". */
    madvise(words, bytes, MADV_HUGEPAGE);
    regions[field] = (struct region){words, bytes};
    for (size_t i = 0; i < bytes / 8; i++) words[i] = initial_word(field, i);
  }
  regions[FIELDS] = (struct region){&step, sizeof step};
}

static void check_every_word(void) {
  uint64_t multiplier = 1, increment = 0, wrong = 0;
  for (int i = 0; i < step * ROUNDS; i++) {
    multiplier *= MULTIPLIER;
    increment = increment * MULTIPLIER + INCREMENT;
  }
  for (int field = 0; field < FIELDS; field++) {
    const uint64_t *words = regions[field].ptr;
    for (size_t i = 0; i < regions[field].bytes / 8; i++)
      wrong += words[i] != (ocean ? ocean_word((uint64_t)rank * FIELDS + field, i, step) : initial_word(field, i) * multiplier + increment);
  }
  require(wrong == 0, "the state has wrong words");
  require(slowest(step) == step, "the ranks are at different steps");
}

/* The processor has to finish each word before it starts the next. Steps then take the same time
 * whatever runs on the core's other thread, which is what lets a slowdown of 1% be seen. */
static void rewrite(uint64_t *words, size_t count) {
  uint64_t x = 0, zero = 0;
  __asm__("" : "+r"(zero));
  for (size_t i = 0; i < count; i++) {
    x = words[i] + (x & zero);
    for (int round = 0; round < ROUNDS; round++) {
      x = x * MULTIPLIER + INCREMENT;
      __asm__("" : "+r"(x)); /* or the compiler folds the rounds into one */
    }
    words[i] = x;
  }
}

/* The sum, over steps, of the longest that any rank was kept from its core. */
static double taken;

/* Returns the time per step. */
static double advance(int steps) {
  double start = MPI_Wtime();
  for (int n = 0; n < steps; n++) {
    for (int field = 0; field < FIELDS; field++) {
      backend_before_write(field);
      (ocean ? ocean_sweep : rewrite)(regions[field].ptr, regions[field].bytes / 8);
    }
    backend_before_write(FIELDS);
    step++;
    taken += slowest(kept_waiting());
  }
  return (MPI_Wtime() - start) / steps;
}

/* Takes a checkpoint and waits for it, with the ranks idle. */
static void time_save(const char *pause_name, const char *saved_name) {
  advance(1);
  double start = start_together();
  backend_checkpoint(step, false);
  double pause = MPI_Wtime() - start;
  bool saved = backend_wait();
  double seconds = slowest(MPI_Wtime() - start);
  require(everywhere(saved), "a checkpoint was not saved");
  report(pause_name, slowest(pause));
  report(saved_name, seconds);
}

/* Libraries allocate their buffers during the first few checkpoints, which a real job has thousands
 * of. Returns how many it takes, one a step. */
static int warm_up_checkpoints(void) { return (int)number("KEEP") + 3; }

static void warm_up(void) {
  time_save("first_pause", "first_saved");
  for (int i = 1; i < warm_up_checkpoints(); i++) time_save("warm_up_pause", "warm_up_saved");
}

/* The driver takes the fastest "base" for the time of an interval with no checkpoint. A library can slow
 * the steps before its first checkpoint, or long after one, and neither must hide its cost. */
static void report_base(int interval) { report("base", interval * advance(interval / 3 + 1)); }

static void measure_costs(int interval) {
  MPI_Barrier(comm);
  report_base(interval);
  backend_protect();
  report_base(interval);
  report_base(interval);

  warm_up();
  report_base(interval);
  /* One after the other, so that work which only some checkpoints cause is counted too. */
  for (int i = 0; i < number("CHECKPOINTS"); i++) {
    double start = start_together();
    backend_checkpoint(step, false);
    double pause = MPI_Wtime() - start;
    kept_waiting(), taken = 0;
    advance(interval);
    /* Work that is still undone would hold up the next checkpoint, so it counts. */
    require(everywhere(backend_wait()), "a checkpoint was not saved");
    report("interval", MPI_Wtime() - start);
    report("pause", slowest(pause));
    report("taken", slowest(pause) + taken);
  }
  report_base(interval);
  for (int i = 0; i < 3; i++) time_save("pause", "saved");
  report("last_step", step);
}

static void measure_restore(double open_seconds) {
  double start = start_together();
  backend_protect();
  require(backend_restore(), "there is no checkpoint");
  report("restore", slowest(open_seconds + MPI_Wtime() - start));
  check_every_word();
  report("last_step", step);
}

static void run_job(int interval) {
  int steps = (int)number("STEPS"), flush_every = (int)number("FLUSH_EVERY");
  backend_protect();
  if (!backend_restore()) warm_up();
  report("start", 1);
  for (int done = step - warm_up_checkpoints(); done < steps;) {
    advance(1);
    report("step", ++done);
    if (done % interval == 0 && done < steps) backend_checkpoint(step, (done / interval - 1) % flush_every == 0);
  }
  /* Each step is a bijection, so a wrong word from any restore is still wrong here. */
  check_every_word();
  report("checked", step);
}

int main(void) {
  site_enter();
  MPI_Barrier(MPI_COMM_WORLD);
  double start = MPI_Wtime();
  comm = backend_open();
  double open_seconds = MPI_Wtime() - start;
  MPI_Comm_rank(comm, &rank);
  allocate();

  const char *task = setting("TASK");
  int interval = (int)number("INTERVAL_STEPS");
  if (!strcmp(task, "costs")) {
    measure_costs(interval);
  } else if (!strcmp(task, "restore")) {
    measure_restore(open_seconds);
  } else if (!strcmp(task, "job")) {
    run_job(interval);
  } else {
    advance(1);
    report("step_time", advance(interval));
  }

  /* The driver now kills the job, so that no library tidies up for the next restart. */
  MPI_Barrier(comm);
  report("done", 1);
  site_await_kill();
}
