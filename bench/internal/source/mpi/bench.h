/* What the benchmark asks of a checkpoint library. One backend is linked into each program. */
#ifndef BENCH_H
#define BENCH_H

#include <mpi.h>
#include <stdbool.h>
#include <stddef.h>

/* The state is FIELDS arrays, and then the step. */
enum { FIELDS = 8, REGIONS = FIELDS + 1 };

struct region {
  void *ptr;
  size_t bytes;
};
extern struct region regions[REGIONS];

/* The driver's settings, from BENCH_<name> in the environment. */
const char *setting(const char *name);
double number(const char *name);
/* Ends the job unless ok. */
void require(bool ok, const char *what);
bool everywhere(bool ok);

/* Starts the library, and returns the communicator of the ranks that compute. */
MPI_Comm backend_open(void);
void backend_protect(void);
/* False if there is no checkpoint. */
bool backend_restore(void);
/* flush: a library that has to be told should send this one to the store. */
void backend_checkpoint(int step, bool flush);
void backend_before_write(int region);
/* Returns once the latest checkpoint would survive the loss of a node, or false if it never will. */
bool backend_wait(void);

/* site.c */
/* This node's directory in memory. */
const char *site_local_dir(void);
/* Starts MPI. Other libraries see the simulated node and the slow store. */
void site_enter(void);
_Noreturn void site_await_kill(void);

/* files.c: all regions as one file. */
bool write_state(const char *path, bool sync);
bool read_state(const char *path);

#endif
