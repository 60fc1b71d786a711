/* For this directory alone. */
#ifndef KEDGE_SNAPSHOT_PRIVATE_H
#define KEDGE_SNAPSHOT_PRIVATE_H

#include "snapshot.h"

#define PAGEMAP "/proc/self/pagemap"

/* Older than the kernels that we run on, C libraries often lack these. */
#ifndef MADV_POPULATE_READ
#define MADV_POPULATE_READ 22
#endif
#ifndef MADV_COLLAPSE
#define MADV_COLLAPSE 25
#endif

/* A block is the memory under one huge page. Protection is lifted by whole
 * blocks, since anything smaller would split the page. */
#define BLOCK ((uint64_t)2 << 20)

enum { MAPPINGS = 8 };

struct snapshot {
  struct view view; /* table is NULL unless a snapshot is open */
  uint64_t seq;
  enum mode mode;
  struct mapping *buffer;
  struct gate *gate;     /* NULL without outputs */
  uint32_t *first_block; /* for each span, an index into lifted */
  unsigned char *lifted; /* for each block of each span: no longer write-protected */
  uint32_t next;         /* every earlier chunk is claimed */
  bool finishing;        /* the agent has left the rest to the helper */
  int64_t patience;      /* what is left of max_stall for mapping the buffer's pages, or NEVER */
};

struct copier {
  struct snapshot draft; /* of the call that is under way, until it is opened */
  _Atomic uint64_t region_bytes, file_bytes;
  uint64_t called_bytes;   /* region_bytes, at the last call */
  _Atomic uint64_t growth; /* from the call before to that */
  atomic_bool outgrew;     /* new pages have taken much of a plain call's max_stall, so the buffer should grow ahead of the state */
  enum mode mode;
  char mode_reason[REASON_BYTES];
  int64_t pause;
  int64_t loan_left; /* in the call that is under way, or the last */
  _Atomic int64_t stall;
  int64_t paging; /* all the time that snapshots have spent on mapping pages after their calls; under the lock */
  _Atomic(const char *) voided; /* why the latest snapshot was, after its call */

  pthread_t helper;
  bool helper_started;
  int wake, collapse[2];
  atomic_bool quit, contended;
  atomic_bool calling; /* a checkpoint call is under way, and each chore would hold up its next system call */
  _Atomic int64_t prepare_at;
  _Atomic int64_t vouched[VOUCHERS];

  /* lock guards the rest. Its holder is the only one who can serve a write
   * fault, so it must never cause one: it calls no malloc and runs no signal
   * handler while pages are protected. */
  pthread_mutex_t lock;
  sigset_t signals; /* the caller's, while it holds lock */
  int side;
  atomic_int uffd;           /* may be compared with -1 without the lock */
  char no_cow[REASON_BYTES]; /* why uffd is -1 */
  bool reopened;             /* uffd has yet to guard, and the one before may still be in the helper's poll */
  struct snapshot snapshot;
  struct notice notice;
  bool ended; /* the agent has yet to be told that a snapshot has */
  struct mapping mappings[MAPPINGS];
};

static inline bool kdg_is_open(const kedge_t *k) { return k->copier->snapshot.view.table; }

/* Whether the block with this number, which is part of the span, is without write protection. */
static inline unsigned char *kdg_lifted(const struct snapshot *s, const struct span *span, uint64_t block) {
  return &s->lifted[s->first_block[span - s->view.spans] + (block - span->address / BLOCK)];
}

#pragma GCC visibility push(hidden)

/* table.c */
int kdg_new_table(kedge_t *k, struct snapshot *s, struct attempt *a, const struct span *spans, size_t count);
uint32_t kdg_span_after(const struct view *view, uint64_t offset);

/* plan.c */
int kdg_plan(kedge_t *k, const struct attempt *a, struct span **spans, size_t *count);

/* safety.c */
bool kdg_cow_is_safe(struct range **private_memory, size_t *count, char why[REASON_BYTES]);

/* helper.c and chores.c */
int kdg_start_helper(kedge_t *k);
void kdg_wake(kedge_t *k);
void kdg_wake_soon(kedge_t *k);

/* The rest need the lock. */

/* side.c and notice.c */
void kdg_take_vouch(kedge_t *k, const struct message *m);
void kdg_drop_notice(kedge_t *k);

/* buffers.c */
struct mapping *kdg_mapped(kedge_t *k, uint64_t id);
#define PAGES_NOT_READY "the pages of its buffer were not ready within KEDGE_MAX_STALL; checkpoint less often, or in C and Go protect the regions earlier"
bool kdg_populate_by(struct mapping *m, uint64_t offset, uint64_t bytes, int64_t deadline);
void kdg_unmap_all(kedge_t *k);
#define NOT_WRITABLE "its buffer could not be made writable; raise vm.max_map_count"
bool kdg_unbar(struct mapping *m, uint64_t offset, uint64_t bytes);
void kdg_bar_buffers(kedge_t *k);

/* snapshot.c */
void kdg_open_guard(kedge_t *k);
void kdg_drop_guard(kedge_t *k, const char *why);
void kdg_end_snapshot(kedge_t *k, enum phase phase);
void kdg_void(kedge_t *k, const char *why);

/* chunks.c. `trusted` is memory that no other thread can be unmapping. */
char *kdg_writable(kedge_t *k, uint64_t offset, uint64_t bytes);
bool kdg_copy_if_free(kedge_t *k, uint32_t chunk, struct range trusted);
void kdg_secure(kedge_t *k, uint64_t offset, uint64_t bytes, struct range trusted);
void kdg_read_ahead(kedge_t *k, uint64_t offset, uint64_t end, struct range trusted);
bool kdg_is_secure(const struct snapshot *s, uint64_t offset, uint64_t bytes);

/* lend.c */
int64_t kdg_copy_until_pulled(kedge_t *k, struct status_page *page);

/* finish.c */
void kdg_finish_step(kedge_t *k);
void kdg_finish(kedge_t *k);
void kdg_orphan(kedge_t *k);

/* guard.c */
bool kdg_guard(kedge_t *k);
void kdg_guard_nothing_yet(kedge_t *k);
bool kdg_guard_span(kedge_t *k, const struct span *span);
void kdg_lift(kedge_t *k, uint64_t offset, uint64_t bytes);
void kdg_unguard(kedge_t *k);
void kdg_serve_faults(kedge_t *k);

#pragma GCC visibility pop
#endif
