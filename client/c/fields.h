/* State by value: what fields.c needs of the rest of the core. */
#ifndef KEDGE_FIELDS_H
#define KEDGE_FIELDS_H

#include "internal.h"

enum { MAX_DIMENSIONS = 64, SUM_DIGITS = 16 };

/* Where an array's bytes lie: in dense runs, which repeat along each level from the fastest to the slowest. */
struct strided {
  char *first;
  uint64_t bytes, run;
  int levels;
  int64_t count[MAX_DIMENSIONS], stride[MAX_DIMENSIONS];
};

struct description {
  char text[MAX_DESCRIPTION]; /* the sum of an array that is the same on every rank comes last */
  size_t length;
  int64_t element_bytes, bytes;
  char why[REASON_BYTES];
};

/* All that one checkpoint call owns until the agent admits its snapshot. */
struct attempt {
  int64_t step, started, deadline;
  unsigned flags;
  bool by_value;
  struct items files;
  struct snapshot snapshot;
  int table_fd, buffer_fd;
  bool announced;  /* the agent has the table, and learns the outcome from it */
  bool unrecorded; /* the store log lacks the program's pin */
};

/* What one restore has had from the agent. The rank copies the verified part of its shard while the rest arrives. */
struct fetched {
  struct message reply;
  int fd;
  uint64_t from, verified; /* the part of the shard that is in the buffer */
  uint64_t window;         /* the ID of a buffer that holds only one stretch of it at a time, if there has been one */
  bool anew;      /* earlier restores of this checkpoint do not count */
  bool has_files; /* they are in place */
  bool moved;     /* the rank has asked for other blocks than it saved, and so has given its shard up */
  bool ended;     /* by the agent, which expects no RESTORED */
};

#pragma GCC visibility push(hidden)

/* array.c */
const char *kdg_describe(struct description *d, const kedge_field_t *array); /* why it is no array, or NULL */
void kdg_spell_sum(char digits[SUM_DIGITS], uint64_t sum);

/* strided.c. Offsets count in the array's dense form. */
void kdg_find_runs(struct strided *s, const kedge_field_t *field, const struct description *d);
void kdg_one_run(struct strided *s, const struct item *region);
void kdg_gather(const struct strided *from, uint64_t offset, uint64_t bytes, char *to);
/* A range takes its values, and then the very same range its zeros. See sparse.h. */
enum half { VALUES, ZEROS };
void kdg_scatter(enum half half, const struct strided *to, uint64_t offset, uint64_t bytes, const char *from);
uint64_t kdg_sum_runs(const struct strided *from, char *copy); /* copy may be NULL */

/* field_snapshot.c */
void kdg_snapshot_field(kedge_t *k, const struct item *field, const struct strided *memory, uint64_t *sum);

/* checkpoint.c. A failure that is passed in has its message in k->error. */
int kdg_open_call(kedge_t *k, struct attempt *a, int failure);
int kdg_close_call(kedge_t *k, struct attempt *a, int failure);

/* restore.c */
int kdg_begin_load(kedge_t *k, struct fetched *s);
int kdg_load_files(kedge_t *k, struct fetched *s);
int kdg_load_field(kedge_t *k, struct fetched *s, struct item *field, const struct strided *memory);
int kdg_end_load(kedge_t *k, struct fetched *s, kedge_info_t *info, int failure);

/* reshard.c */
bool kdg_must_reshard_field(const kedge_t *k, const struct item *field);
int kdg_reshard_field(kedge_t *k, struct item *field, const struct strided *memory, bool *ended);

#pragma GCC visibility pop
#endif
