/* A rank steps for ever, and meets this machine's other ranks at a barrier after each step. Between two steps it carries
 * out the driver's orders. They come on the board, which is shared memory, and is laid out in ranks.go too. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <limits.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
#ifdef WITH_MPI
#include <mpi.h>
#endif

#include "job.h"

enum { FILL = 1, OPEN, REWRITE, CHECKPOINT, CHECK, DUMP };
enum { SHORTEST_GAP_NS = 1000, POLL_NS = 10000000, LOG_CAPACITY = 1 << 25 };

static struct {
  _Atomic int64_t serial, order, not_before, at_round;
  struct slot {
    _Alignas(128) _Atomic int64_t round;
    _Alignas(128) _Atomic int64_t pid;
    _Atomic int64_t done, began, ended, saved, checkpoints;
  } slots[];
} *board;

int rank, size, node_ranks;
static int local, locals; /* among this machine's ranks */
static struct slot *mine;
static bool memory_bound;
static struct log {
  int64_t *times;
  size_t count;
} gaps, steps;

const char *setting(const char *name) {
  char variable[64];
  snprintf(variable, sizeof variable, "BENCH_%s", name);
  return getenv(variable) ? getenv(variable) : "";
}

double number(const char *name) { return atof(setting(name)); }

const char *item(const char *name, int index) {
  const char *list = setting(name);
  while (index--) list = strchr(list, ',') + 1;
  return strndup(list, strcspn(list, ","));
}

void require(bool ok, const char *what) {
  if (ok) return;
  fprintf(stderr, "rank %d failed: %s\n", rank, what);
  _exit(1);
}

int64_t now_ns(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1000000000LL + t.tv_nsec;
}

void sleep_until(int64_t ns) { clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){ns / 1000000000, ns % 1000000000}, NULL); }

static void note(struct log *log, int64_t time) {
  if (!log->times) require((log->times = malloc(LOG_CAPACITY * sizeof time)), "out of memory");
  require(log->count < LOG_CAPACITY, "the run is too long to record");
  log->times[log->count++] = time;
}

static void dump(const struct log *log, const char *name) {
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%s/%s%d", setting("DIR"), name, local);
  FILE *file = fopen(path, "w");
  require(file && fwrite(log->times, sizeof *log->times, log->count, file) == log->count && fclose(file) == 0, path);
}

static int64_t last_look;

/* Looks at the clock, and returns the time since the last look. If that is long, the rank was off its core: it notes
 * the gap and returns 0. */
static int64_t look(void) {
  int64_t before = last_look, passed = (last_look = now_ns()) - before;
  if (passed < SHORTEST_GAP_NS || memory_bound) return passed;
  note(&gaps, before), note(&gaps, last_look);
  last_look = now_ns();
  return 0;
}

/* Ranks spin while they wait, as MPI's do. */
static void barrier(void) {
  int64_t round = ++mine->round;
  for (int other = 0; other < locals; look()) other += board->slots[other].round >= round;
}

/* The words that this rank rewrites in so long, while all others do the same. */
static size_t pace(int64_t ns) {
  enum { TRIAL_NS = 200000000 };
  barrier();
  int64_t began = now_ns();
  while (now_ns() - began < TRIAL_NS) state_rewrite(1 << 14);
  return 1 + (size_t)((double)progress.rewritten * (double)ns / (double)(now_ns() - began));
}

static void bind_to_core(void) {
  cpu_set_t core;
  CPU_ZERO(&core);
  CPU_SET(atoi(item("CORES", local)), &core);
  require(sched_setaffinity(0, sizeof core, &core) == 0, "sched_setaffinity");
}

static void join(void) {
  rank = (int)number("RANK"), size = (int)number("SIZE"), node_ranks = (int)number("NODE_RANKS"), locals = (int)number("LOCALS");
#ifdef WITH_MPI
  int threads;
  MPI_Init_thread(NULL, NULL, MPI_THREAD_MULTIPLE, &threads);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
#endif
  local = rank % locals;
  bind_to_core();
  board = mmap(NULL, sizeof *board + locals * sizeof *mine, PROT_READ | PROT_WRITE, MAP_SHARED, open(setting("BOARD"), O_RDWR), 0);
  require(board != MAP_FAILED, setting("BOARD"));
  mine = &board->slots[local];
  mine->pid = getpid();
}

int main(void) {
  join();
  state_allocate();
  memory_bound = number("MEMORY_BOUND");
  const int64_t step_ns = (int64_t)number("STEP_NS");
  int64_t next_poll = INT64_MAX;
  size_t slice = 0;
  for (last_look = now_ns();;) {
    /* A step that is not memory-bound needs step_ns on the core, so the machine's drifting speed does not count. */
    if (slice) state_rewrite(slice);
    else for (int64_t worked = 0; worked < step_ns;) worked += look();
    if (last_look > next_poll) {
      next_poll = last_look + POLL_NS;
      if (backend_saved()) mine->saved = now_ns(), next_poll = INT64_MAX;
    }
    if (local == 0 && board->serial > mine->done && last_look >= board->not_before) board->at_round = mine->round + 1;
    barrier();
    if (local == 0) note(&steps, last_look);
    if (board->at_round != mine->round) continue;

    mine->began = now_ns();
    switch (board->order) {
    case FILL: state_fill(), slice = memory_bound ? pace(step_ns) : 0; break;
    case OPEN: backend_open(), mine->checkpoints = backend_restore() ? progress.checkpoints : 0; break;
    case REWRITE: state_rewrite(arrays.bytes / 8), backend_before_write(FIELDS), progress.checkpoints++; break;
    case CHECKPOINT: mine->saved = 0, next_poll = 0, backend_checkpoint(); break;
    case CHECK: state_check(); break;
    case DUMP: dump(&gaps, "gaps"), dump(&steps, "steps"); break;
    }
    mine->ended = last_look = now_ns();
    mine->done++;
    barrier();
  }
}
