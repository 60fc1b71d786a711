/* One rank of the benchmark's job. Each program is main.c, state.c and the back end of one system. */
#ifndef JOB_H
#define JOB_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

/* main.c */
extern int rank, size, node_ranks;
/* The driver's settings, from BENCH_<name> in the environment. An unset one is empty, or 0. */
const char *setting(const char *name);
double number(const char *name);
/* The index-th item of a setting that is a list. */
const char *item(const char *name, int index);
/* Ends the rank unless ok. */
void require(bool ok, const char *what);
int64_t now_ns(void);
void sleep_until(int64_t ns);

/* state.c: the state is FIELDS arrays, and then how far the job has come. */
enum { FIELDS = 8, REGIONS = FIELDS + 1 };
extern struct region {
  void *ptr;
  size_t bytes;
} regions[REGIONS];
/* All the arrays, which lie end to end. */
extern struct region arrays;
extern struct progress {
  int64_t checkpoints;
  uint64_t rewritten; /* words, round and round */
} progress;
/* Touched memory on huge pages. */
void *allocate(size_t bytes);
void state_allocate(void);
void state_fill(void);
void state_rewrite(size_t words);
void state_check(void);
/* All regions as one file. */
bool state_write(const char *path, bool sync);
bool state_read(const char *path);

/* The back end. */
void backend_open(void);
/* False if there is no checkpoint. */
bool backend_restore(void);
/* The first checkpoint is also to go to the store. */
void backend_checkpoint(void);
void backend_before_write(int region);
/* Whether the latest checkpoint would now survive the loss of a node. It does not block. */
bool backend_saved(void);

#endif
