/* What all parts of the core use: the handle's settings and error, lists, threads and copies. Include it first, since it sets _GNU_SOURCE. */
#ifndef KEDGE_BASE_H
#define KEDGE_BASE_H

#ifndef _GNU_SOURCE
#define _GNU_SOURCE
#endif
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "../history.h"
#include "../kedge.h"
#include "../protocol.h"
#include "stream.h"

#ifndef SYS_close_range
#define SYS_close_range 436
#endif

#define SECOND INT64_C(1000000000)
#define MILLISECOND INT64_C(1000000)
#define NEVER INT64_MAX
/* A plain call stops waiting for its agent one part in this before max_stall, since it has yet to wake and to give the attempt up. */
#define STALL_RESERVE 10

enum mode { AUTO, COPY, DEFERRED, COW };
enum { REASON_BYTES = 240 };

struct range {
  uint64_t start, end;
};

/* A region, or a file that the application wrote. */
struct item {
  char *name;
  char *text;    /* a region's description, or why its protect failed; may be NULL */
  uint64_t hash; /* of the name */
  uint32_t next; /* in its bucket */
  uint64_t address, bytes;
  int64_t mtime_ns;
  uint64_t offset; /* in the latest snapshot */
  bool placed;     /* offset is set; for a name that was asked for, the listing has it */
  int64_t uncovered; /* cells that the latest restore had nothing for */
  uint64_t filled;   /* a hash of the description with which a restore last filled it */
  uint64_t audited;  /* a field's sum: see audit.c */
  int collapses;   /* times that it was queued for huge pages */
  uint64_t pass;   /* 0 unless it is a field: see fields.c. Its address is then only where it last lay, or 0. */
};

struct items {
  struct item *at;
  uint32_t *buckets;
  size_t count, capacity;
};

/* Names for a message. */
struct list {
  unsigned count, left_out;
  size_t used;
  char text[320];
};

enum { MAX_DIMENSIONS = 64, SUM_DIGITS = 16 };
enum { X87_BYTES = 10, X87_ROOM = 16 };

/* Where an array's bytes lie: in dense runs, which repeat along each level from the fastest to the slowest. */
struct strided {
  const kedge_field_t *array; /* its shape, order and strides, or NULL for plain bytes */
  char *first;
  uint64_t bytes, run;
  int levels;
  bool padded; /* its values are x87's, whose padding no sum counts */
  int64_t count[MAX_DIMENSIONS], stride[MAX_DIMENSIONS];
};

struct description {
  char text[MAX_DESCRIPTION]; /* the sum of an array that is the same on every rank comes last */
  size_t length;
  int64_t element_bytes, bytes;
  char why[REASON_BYTES];
};

struct kedge {
  struct kedge *next; /* among the process's handles */
  int broken; /* the result of every call, once opening has failed */
  bool forked; /* this is a child's copy */
  char error[KEDGE_ERROR_BYTES];

  /* The settings, which do not change once it is open. */
  char job[MAX_NAME + 1], run[KEDGE_RUN_BYTES];
  int rank, size;
  enum mode wanted;
  bool huge_pages;
  int64_t max_stall, required_timeout;
  uint64_t rehearsed; /* how many checkpoint calls a rehearsal keeps, or 0 */
  bool crashes;       /* the rehearsal has this launch crash after those */
  uint64_t replaces; /* the newest checkpoint that KEDGE_REPLACE lets this run push out, or 0 */

  /* Each of these is defined only in its own directory. */
  struct copier *copier;     /* snapshot */
  struct session *session;   /* session */
  struct regions *regions;   /* regions */
  struct files *files;       /* regions */
  struct outputs *outputs;   /* outputs */
  struct progress *progress; /* calls */
  struct fields *fields;     /* calls; NULL until it is needed */
  struct memos *memos;       /* memo; likewise */
};

/* The body may not add or remove any. */
#define FOR_ITEMS(each, items) for (struct item *each = (items)->at, *each##_end = each + (items)->count; each < each##_end; each++)

static inline uint64_t kdg_min(uint64_t a, uint64_t b) { return a < b ? a : b; }
static inline uint64_t kdg_max(uint64_t a, uint64_t b) { return a > b ? a : b; }
static inline uint64_t kdg_down(uint64_t n, uint64_t unit) { return n / unit * unit; }
static inline uint64_t kdg_up(uint64_t n, uint64_t unit) { return kdg_down(n + unit - 1, unit); }
static inline uint64_t kdg_page(void) { return (uint64_t)getpagesize(); }
static inline char *kdg_pointer(uint64_t address) { return (char *)(uintptr_t)address; }

#pragma GCC visibility push(hidden)

/* util.c */
int64_t kdg_now(void);
int64_t kdg_nanoseconds(double seconds); /* NEVER if negative or huge */
int64_t kdg_after(int64_t duration);
uint64_t kdg_random(void);
uint64_t kdg_hash(uint64_t seed, const char *text);
uint64_t kdg_sum(uint64_t seed, const char *data, uint64_t bytes);
/* A product's lower half passes a word's top bit on as just that, which another word can cancel. The upper half spreads it. */
static inline uint64_t kdg_fold(uint64_t key, uint64_t word) {
  __extension__ unsigned __int128 product = (unsigned __int128)(key ^ word) * UINT64_C(0x9e3779b97f4a7c15);
  return (uint64_t)product ^ (uint64_t)(product >> 64);
}
struct lanes {
  uint64_t sums[8];
};
/* A stronger sum than kdg_sum, for comparisons within one run. The size of each piece but the last must be a multiple of the lanes'. */
struct lanes kdg_begin_sum(uint64_t seed);
void kdg_add_to_sum(struct lanes *lanes, const char *data, uint64_t bytes);
uint64_t kdg_end_sum(const struct lanes *lanes);
uint64_t kdg_sample_sum(const char *data, uint64_t bytes);
void kdg_all_signals(sigset_t *signals);
const char *kdg_env(const char *name); /* NULL if unset or empty */
bool kdg_is_name(const char *name, size_t max_bytes);
bool kdg_is_mapped(uint64_t address, uint64_t bytes);
bool kdg_is_next_mapped(struct range *known, uint64_t address, uint64_t bytes);
bool kdg_add_range(struct range **ranges, size_t *count, struct range r);
bool kdg_fits_file_limit(uint64_t bytes);
void kdg_pair(char *to, size_t capacity, const char *first, const char *second);
void kdg_close(int *fd);
__attribute__((format(printf, 3, 4))) int kdg_fail(kedge_t *k, int code, const char *format, ...);
int kdg_fail_errno(kedge_t *k, const char *action);
int kdg_usable(kedge_t *k); /* every call begins with it */

/* settings.c */
int kdg_configure(kedge_t *k, const kedge_options_t *options);

/* reopen.c */
void kdg_end_run(const kedge_t *k);
/* Changes an ID that this process has used up: for the job and rank of k, or with NULL for any. */
void kdg_renew_run(char run[KEDGE_RUN_BYTES], const kedge_t *k);

/* message.c */
bool kdg_send(int socket, struct message *m, const int *fds, int count);
int kdg_receive(int socket, struct message *m, int *fd); /* 1, 0 for none yet, or -1 at the end */

/* items.c */
struct item *kdg_find(const struct items *items, const char *name);
struct item *kdg_add(struct items *items, const char *name);
bool kdg_remove(struct items *items, const char *name);
void kdg_free_items(struct items *items);
void kdg_list(struct list *list, const char *name);

/* io_thread.c */
struct io_thread *kdg_new_io_thread(void);
bool kdg_await_idle(struct io_thread *c, int64_t deadline);
bool kdg_await_report(struct io_thread *c, int64_t deadline);
void kdg_assign(struct io_thread *c, void (*task)(void *), void *argument);
void kdg_report(struct io_thread *c);
bool kdg_is_wanted(const struct io_thread *c);
void kdg_dismiss(struct io_thread *c, void (*task)(void *), void *argument);

/* strided.c. Offsets count in the array's dense form. */
void kdg_find_runs(struct strided *s, const kedge_field_t *field, const struct description *d);
void kdg_one_run(struct strided *s, const struct item *region);
void kdg_gather(const struct strided *from, uint64_t offset, uint64_t bytes, char *to);
/* A range takes its values, and then the very same range its zeros. See sparse.h. */
enum half { VALUES, ZEROS };
void kdg_scatter(enum half half, const struct strided *to, uint64_t offset, uint64_t bytes, const char *from);
bool kdg_is_transposed(const struct strided *s);
uint64_t kdg_sum_runs(const struct strided *from, char *copy); /* copy may be NULL */

/* cell_sum.c */
uint64_t kdg_sum_array(const struct strided *memory, char *copy);

#pragma GCC visibility pop
#endif
