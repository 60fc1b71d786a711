/* One node of a job that fills its cores and meets at a barrier after every step. It prints an "@ name value"
 * line for each figure. BENCH_SAVER says what a checkpoint is: none, copy (a memcpy, the floor) or kedge. */
#include <fcntl.h>
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

#include "../ocean/ocean.h"
#include "team.h"
#include "waits.h"

/* Buffers are allocated during the first few checkpoints, which a real job has thousands of. */
enum { WARM_UP_CHECKPOINTS = 5, FIELDS = 8 };

static struct place me;
static kedge_t *kedge;
static uint64_t *words, *copy;
static size_t count;
/* A step rewrites the next slice of the words, round and round. */
static struct { uint64_t step, rewritten; } progress;
static size_t slice;
static double step_s;
static bool memory_bound;
static pid_t agent;

static double seconds(clockid_t clock) {
  struct timespec t;
  clock_gettime(clock, &t);
  return (double)t.tv_sec + (double)t.tv_nsec / 1e9;
}

static double now(void) { return seconds(CLOCK_MONOTONIC); }

static double start_together(void) {
  team_max(0);
  return now();
}

static void report(const char *name, double value) {
  if (me.local == 0) printf("@ %s %.9f\n", name, value);
}

static void check(int code) { require(code >= 0, kedge_error(kedge)); }

/* On huge pages, as on a node whose transparent huge pages are set to "always". */
static uint64_t *allocate(void) {
  uint64_t *p = mmap(NULL, count * 8, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  require(p != MAP_FAILED, "out of memory");
  madvise(p, count * 8, MADV_HUGEPAGE);
  return memset(p, 1, count * 8);
}

static uint64_t expected(size_t i) { return ocean_word((uint64_t)me.rank, i, (progress.rewritten + count - 1 - i) / count); }

static void rewrite(size_t left) {
  for (size_t n; left > 0; left -= n, progress.rewritten += n) {
    size_t at = progress.rewritten % count;
    n = left < count - at ? left : count - at;
    ocean_sweep(words + at, n);
  }
}

/* A step that is not memory-bound lasts until its thread has had step_s of a processor, so it is slowed only by
 * the time that others take from its core. */
static void advance(void) {
  double until = memory_bound ? 0 : seconds(CLOCK_THREAD_CPUTIME_ID) + step_s;
  rewrite(slice);
  while (!memory_bound && seconds(CLOCK_THREAD_CPUTIME_ID) < until) continue;
  progress.step++;
}

/* Reports how many words a rank of this node rewrites in a second, while all others do the same. */
static void measure_pace(void) {
  double start = start_together();
  while (now() - start < 0.5) rewrite(1 << 16);
  report("pace", (double)progress.rewritten / (now() - start));
}

static void open_and_restore(void) {
  kedge_info_t from;
  double start = start_together();
  check(kedge_open(&kedge, &(kedge_options_t){.rank = me.rank, .size = me.size}));
  for (size_t field = 0; field < FIELDS; field++) {
    char name[] = {'u', (char)('0' + field), 0};
    check(kedge_protect(kedge, name, words + field * count / FIELDS, count / FIELDS * 8));
  }
  check(kedge_protect(kedge, "progress", &progress, sizeof progress));
  check(kedge_restore(kedge, &from));
  report("restore", team_max(now() - start));
  require((uint64_t)from.step == progress.step, "the restored step is wrong");
  report("restored_step", (double)from.step);
}

static void checkpoint(unsigned flags) {
  if (kedge) check(kedge_checkpoint(kedge, (int64_t)progress.step, flags));
  if (copy) memcpy(copy, words, count * 8);
}

static void warm_up(void) {
  for (int i = 0; kedge && i < WARM_UP_CHECKPOINTS; i++) {
    advance();
    checkpoint(KEDGE_REQUIRED);
    require(kedge_wait(kedge, KEDGE_SAVED, 300, NULL) == KEDGE_OK, kedge_error(kedge));
  }
}

/* The processor time that the node's agent, if there is one, has used since the last call. */
static double agent_worked(void) {
  static double before;
  clockid_t clock;
  if (!agent) return 0;
  require(clock_getcpuclockid(agent, &clock) == 0, "the agent has gone");
  double total = seconds(clock), more = total - before;
  before = total;
  return more;
}

/* What each barrier carries: the step's length, the time in which a rank could not work, and the most of that which
 * can be the agent's doing. A step loses what its worst rank lost. */
enum { STEPPING, TAKEN, BY_AGENT };

static struct values waited(double pause) {
  double all = kept_waiting(), worked = agent_worked();
  return (struct values){{[TAKEN] = pause + all, [BY_AGENT] = pause + (all < worked ? all : worked)}};
}

/* An interval is a checkpoint and then so many steps. Its first fifth holds the save. */
static void run_interval(long steps) {
  kedge_status_t status = {0};
  int64_t step_taken = (int64_t)progress.step;
  double start = now();
  checkpoint(0);
  double pause = now() - start, saved = 0, stepping = 0, taken = 0, early = 0, late = 0;
  waited(0);
  report("checkpoint", (double)step_taken);
  struct values mine = {0}; /* a step's waits include its barrier's, so they go with the next */
  for (long step = 0; step < steps; step++) {
    double began = now();
    advance();
    mine.at[STEPPING] = now() - began;
    struct values worst = team_max_each(mine);
    mine = waited(step ? 0 : pause);
    stepping += worst.at[STEPPING], taken += worst.at[TAKEN];
    *(step < steps / 5 ? &early : &late) += worst.at[BY_AGENT];
    if (kedge && !saved && kedge_status(kedge, &status) == KEDGE_OK && status.saved.step == step_taken) saved = now() - start;
  }
  report("interval", now() - start);
  report("pause", team_max(pause));
  report("stepping", stepping);
  report("taken", taken);
  report("agent_early", early);
  report("agent_late", late);
  if (saved) report("saved", saved);
}

int main(void) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  me = team_start();
  count = (size_t)(number("BYTES") * uneven_share(me.rank) / 8 / FIELDS) * FIELDS;
  step_s = number("STEP_S"), slice = (size_t)number("SLICE"), memory_bound = number("MEMORY_BOUND");
  agent = (pid_t)number("AGENT");
  words = allocate();
  for (size_t i = 0; i < count; i++) words[i] = expected(i);
  if (!strcmp(setting("SAVER"), "copy")) copy = allocate();
  if (!strcmp(setting("SAVER"), "kedge")) open_and_restore();
  long intervals = (long)number("INTERVALS"), steps = (long)number("INTERVAL_STEPS");
  if (slice == 0) measure_pace();
  if (intervals) warm_up();
  for (long step = 0; intervals && step < steps / 5; step++) advance(), team_max(0);

  report("start", start_together());
  for (long interval = 0; interval < intervals; interval++) run_interval(steps);
  report("end", now());

  for (size_t i = 0; i < count; i++) require(words[i] == expected(i), "the state has wrong words");
  if (kedge) {
    kedge_status_t status;
    if (intervals) check(kedge_wait(kedge, KEDGE_SAVED, 300, NULL));
    check(kedge_status(kedge, &status));
    report("skips", (double)status.skips);
    report("saved_step", (double)status.saved.step);
    team_max(0);
    check(kedge_close(kedge));
  }
  team_max(0);
  team_end();
}
