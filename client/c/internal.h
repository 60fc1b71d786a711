/* The client core's shared state. Include this first: it sets _GNU_SOURCE. */
#ifndef KEDGE_INTERNAL_H
#define KEDGE_INTERNAL_H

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
#include <unistd.h>

#include "kedge.h"
#include "protocol.h"
#include "stream.h"

/* Older than the kernels that we run on, C libraries often lack these. */
#ifndef MADV_POPULATE_READ
#define MADV_POPULATE_READ 22
#endif
#ifndef MADV_COLLAPSE
#define MADV_COLLAPSE 25
#endif

#define SECOND INT64_C(1000000000)
#define MILLISECOND INT64_C(1000000)
/* How long a call waits for its agent's socket to appear, as it does when an agent starts anew. */
#define SOCKET_PATIENCE (5 * SECOND)
#define NEVER INT64_MAX
/* A block is the memory under one huge page. Protection is lifted by whole
 * blocks, since anything smaller would split the page. */
#define BLOCK ((uint64_t)2 << 20)

enum mode { AUTO, COPY, DEFERRED, COW };
enum { MAPPINGS = 8, REASON_BYTES = 240 };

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

/* A mapped table. */
struct view {
  struct table *table;
  size_t bytes;
  struct entry *entries;
  struct span *spans;
  _Atomic uint32_t *states;
  char *names;
};

/* One of the agent's buffers. */
struct mapping {
  uint64_t id, bytes;
  char *base;               /* NULL if the slot is free */
  unsigned char *populated; /* for each chunk: its page table is filled */
  bool allocated;           /* the agent has said that all its pages exist */
  struct range reserved;    /* all that is to be unmapped */
  struct range wanted;      /* offsets that the helper has yet to populate */
  int64_t used_at;
};

/* See gate.c. */
struct gate {
  atomic_int state;
  uint64_t seq;       /* of the call whose outputs are synced */
  struct view view;   /* while HANDED_OVER */
  atomic_bool spoilt; /* a sync has failed since the last restore. Linux says so once, and may have dropped the bytes. */
  char why[448];
};
enum { SYNCED, SYNCING, HANDED_OVER };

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

/* A directory of the files API, alive while someone holds fd's flock. */
struct folder {
  int fd;
  char path[PATH_MAX];
};

/* A BEGIN for a buffer that the rank took from the ticket, until it is sent. */
struct notice {
  struct message message;
  int fds[2]; /* the table, or -1 if there is no notice; the files, or -1 */
};

/* The leader can show that no run of its allocation has replaced this one. Only the store knows of later allocations. */
enum voucher { BY_LEADER, BY_STORE, VOUCHERS };

struct kedge {
  struct kedge *next; /* among the process's handles */
  int broken;         /* the result of every call, once opening has failed */
  bool forked;        /* this is a child's copy */
  char error[KEDGE_ERROR_BYTES];

  char job[MAX_NAME + 1], run[KEDGE_RUN_BYTES], socket[PATH_MAX];
  char store[PATH_MAX]; /* empty until the agent tells, if the rank names none */
  bool searching;       /* socket is only a guess */
  int rank, size;
  enum mode wanted;
  bool huge_pages;
  int64_t max_stall, required_timeout;
  uint64_t rehearsed; /* how many checkpoint calls a rehearsal keeps, or 0 */
  uint64_t replaces; /* the newest checkpoint that KEDGE_REPLACE lets this run push out, or 0 */
  char hold[256];    /* the reason that kedge_hold was last given, before call hold_seq */
  uint64_t hold_seq;

  int link; /* the helper sends on it too, but only a notice */
  uint64_t last_id, hello_id; /* hello_id is 0 once it is answered */
  struct status_page *status_page;
  uint64_t posted; /* the latest call on this connection that did not wait for the agent */
  struct published published; /* the last that was read whole */

  struct items regions;
  struct fields *fields; /* see loop.h; NULL until it is needed */
  bool disjoint;         /* no region has moved since they were found not to overlap */
  size_t next_probed;    /* see kdg_check_heap */
  struct items refused;  /* names whose latest protect failed */
  struct items unfilled; /* regions of checkpoint restored_id that no restore has filled */
  int64_t restored_id;
  bool resharded; /* that was on another layout, so other ranks may have taken what is unfilled here */
  bool unjudged;  /* and no checkpoint since is known to be saved, or to hold that one */
  bool dropped;   /* in the latest restore, some rank lacked a block that it saved */
  uint64_t restored_after; /* so many calls */
  struct items outputs;  /* see output.c */
  struct items wards;    /* see orphans.c */
  struct survey *survey; /* of them; NULL until there is one */
  bool uncut;            /* the latest restore failed on this rank alone, as it took one over */
  struct roll *roll;     /* see roll.c; may be NULL */
  _Atomic int64_t vouched[VOUCHERS]; /* the latest time at which the run is known to have been current */
  struct items asked; /* the names given to kedge_write_path */
  struct items taken; /* those of the last call, if its files have gone and only such names have been given since */
  bool asked_before;  /* all of those were for an earlier call */
  bool leftovers;     /* writing may hold that call's files */
  bool spent;         /* nothing was wrong with that call's files, so only its step needs them */
  int64_t left_at;    /* that call's step */
  bool files_lost;    /* writing was deleted with some of this checkpoint's files */
  _Atomic uint64_t region_bytes, file_bytes;
  struct folder writing, reading;
  struct view saved; /* the probed checkpoint's entries */
  struct items saved_items; /* the same, in the same order, by name */
  kedge_info_t saved_info;
  uint64_t saved_ranks; /* if they are not this run's number, and saved lists the global arrays; else 0 */
  uint64_t saved_after; /* how many calls had been made at that probe */
  uint64_t told_sizes; /* their hash, or 0: saved has answered since the last call, though a probe might have replaced it */
  bool probed; /* saved is what a restore would use */
  bool started;    /* it has restored, learnt that there is nothing to restore, or checkpointed */
  bool torn;       /* the restore that is under way has written to a region */
  bool unrestored; /* before that, a probe or restore failed */

  uint64_t calls;
  uint64_t saved_seq, skipped_seq; /* the run's latest calls that are known to be so */
  uint64_t doubted;                /* the latest that counts as skipped only because its agent has gone */
  uint64_t told;                   /* the latest whose skip a checkpoint call or a wait has returned */
  int64_t restores;                /* that have ended, well or not, since the latest call */
  int64_t reconnect_at;
  enum mode mode;
  char mode_reason[REASON_BYTES];
  int64_t pause;
  bool skipped; /* the latest call was */
  bool unsafe;  /* and that was because it would push out saved work */
  bool pinning; /* the latest call had KEDGE_PIN */
  int64_t own_skips, skips_at_own;
  char skip_reason[512];
  _Atomic int64_t stall;
  int64_t paging; /* all the time that snapshots have spent on mapping pages after their calls; under the lock */
  _Atomic(const char *) voided; /* why the latest snapshot was, after its call */

  pthread_t helper;
  bool helper_started;
  int wake, collapse[2];
  atomic_bool quit, contended;
  atomic_bool calling; /* a checkpoint call is under way, and each chore would hold up its next system call */
  _Atomic int64_t prepare_at;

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

static inline bool kdg_is_open(const kedge_t *k) { return k->snapshot.view.table; }
static inline uint64_t kdg_min(uint64_t a, uint64_t b) { return a < b ? a : b; }
static inline uint64_t kdg_max(uint64_t a, uint64_t b) { return a > b ? a : b; }
static inline uint64_t kdg_down(uint64_t n, uint64_t unit) { return n / unit * unit; }
static inline uint64_t kdg_up(uint64_t n, uint64_t unit) { return kdg_down(n + unit - 1, unit); }
static inline uint64_t kdg_page(void) { return (uint64_t)getpagesize(); }
static inline char *kdg_pointer(uint64_t address) { return (char *)(uintptr_t)address; }

/* Whether the block with this number, which is part of the span, is without write protection. */
static inline unsigned char *kdg_lifted(const struct snapshot *s, const struct span *span, uint64_t block) {
  return &s->lifted[s->first_block[span - s->view.spans] + (block - span->address / BLOCK)];
}

#pragma GCC visibility push(hidden)

/* util.c */
int64_t kdg_now(void);
int64_t kdg_nanoseconds(double seconds); /* NEVER if negative or huge */
int64_t kdg_after(int64_t duration);
uint64_t kdg_random(void);
uint64_t kdg_hash(uint64_t seed, const char *text);
uint64_t kdg_sum(uint64_t seed, const char *data, uint64_t bytes);
struct lanes {
  uint64_t sums[8];
};
/* kdg_sum in pieces. The size of each but the last must be a multiple of the lanes'. */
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

/* access.c */
int kdg_usable(kedge_t *k);
void kdg_lock(kedge_t *k);
void kdg_unlock(kedge_t *k);

/* settings.c */
int kdg_configure(kedge_t *k, const kedge_options_t *options);

/* rehearsal.c */
bool kdg_rehearsing(const kedge_t *k);
unsigned kdg_rehearse(kedge_t *k);

/* address.c */
int kdg_set_address(kedge_t *k, const char *socket, const char *store);
int kdg_reach(kedge_t *k, int64_t patience);

/* message.c */
bool kdg_send(int socket, struct message *m, const int *fds, int count);
int kdg_receive(int socket, struct message *m, int *fd); /* 1, 0 for none yet, or -1 at the end */

/* link.c. A deadline of NEVER still ends if the agent falls silent. */
int kdg_connect(kedge_t *k, int64_t patience, int64_t deadline);
int kdg_tell(kedge_t *k, struct message *m, const int *fds, int count);
int kdg_await(kedge_t *k, struct message *m, int *fd, int64_t deadline);
int kdg_ask(kedge_t *k, struct message *m, int *fd, int64_t deadline);
void kdg_hang_up(kedge_t *k);
void kdg_disconnect(kedge_t *k);

/* status.c */
void kdg_read_status(kedge_t *k);
void kdg_note_skip(kedge_t *k, const char *why);
void kdg_note_void(kedge_t *k);
bool kdg_is_cut_off(const kedge_t *k);
void kdg_note_loss(kedge_t *k);
void kdg_note_saved(kedge_t *k);
const char *kdg_mode_name(enum mode mode);

/* items.c */
struct item *kdg_find(const struct items *items, const char *name);
struct item *kdg_add(struct items *items, const char *name);
bool kdg_remove(struct items *items, const char *name);
void kdg_free_items(struct items *items);
void kdg_list(struct list *list, const char *name);

/* regions.c */
int kdg_unprotect(kedge_t *k, const char *name);
int kdg_protect(kedge_t *k, const char *name, uint64_t address, uint64_t bytes, const char *description);
int kdg_refuse(kedge_t *k, const char *name, int code);
int kdg_check_regions(kedge_t *k, bool writing);

/* reopen.c */
void kdg_end_run(const kedge_t *k);
/* Changes an ID that this process has used up: for the job and rank of k, or with NULL for any. */
void kdg_renew_run(char run[KEDGE_RUN_BYTES], const kedge_t *k);

/* lifetime.c */
int kdg_check_frames(kedge_t *k, const void *call);
int kdg_check_heap(kedge_t *k, bool pausing);

/* array.c */
struct value {
  int bytes;
  const char *text;
};
struct value kdg_value(const char *description, const char *key); /* key ends in "="; description may be NULL */
bool kdg_differ(const struct item *a, const struct item *b, const char *key);
void kdg_sum_same(kedge_t *k);
int kdg_check_meaning(kedge_t *k, const struct item *region, const struct item *saved);

/* loop.c */
bool kdg_is_saving(const kedge_t *k);
int kdg_fail_loop(kedge_t *k, int code);
int kdg_check_no_loop(kedge_t *k, const char *call);
int kdg_check_no_fields(kedge_t *k);

/* fields.c */
int kdg_end_loop(kedge_t *k);

/* reshard.c */
bool kdg_must_reshard(const kedge_t *k);
int kdg_list_arrays(kedge_t *k, int *fd);
int kdg_reshard(kedge_t *k, bool *ended);
void kdg_array_name(const struct item *region, char name[MAX_NAME + 1]);
void kdg_note_uncovered(kedge_t *k);

/* restore.c */
int kdg_check_filled(kedge_t *k);
const char *kdg_late_block(const kedge_t *k);

/* output.c */
int kdg_mark_outputs(kedge_t *k, int64_t deadline, bool required, struct gate **gate);
int kdg_fit_outputs(kedge_t *k, bool to_saved); /* gives their regions the probed checkpoint's size, or again their own */
int kdg_admit_given_outputs(kedge_t *k);
int kdg_claim_outputs(kedge_t *k); /* has those that no restore is to fill begin */
void kdg_claim_outputs_at_last(kedge_t *k);
int kdg_rewind_outputs(kedge_t *k, bool trial); /* a trial changes only this run's own files */
void kdg_trust_outputs(kedge_t *k);
void kdg_settle_outputs(kedge_t *k);
int kdg_leave_outputs(kedge_t *k);

/* orphans.c, in the order in which a restore calls them */
int kdg_protect_wards(kedge_t *k);
void kdg_unprotect_wards(kedge_t *k);
int kdg_join_wards(kedge_t *k);
int kdg_cut_orphans(kedge_t *k); /* after the verdict */
void kdg_dismiss_wards(kedge_t *k);

/* roll.c */
bool kdg_enrol_output(kedge_t *k, const char *name, bool present);
void kdg_update_roll(kedge_t *k, int64_t deadline);
void kdg_leave_roll(kedge_t *k);

/* vouch.c */
void kdg_ask_for_vouch(kedge_t *k);
void kdg_take_vouch(kedge_t *k, const struct message *m);
bool kdg_await_vouch(kedge_t *k, enum voucher by, int64_t patience);

/* gate.c */
#define NOT_SYNCED "its outputs were not synced within KEDGE_REQUIRED_TIMEOUT; check their file system"
void kdg_pass_gate(struct gate *gate, struct view *view);
void kdg_open_gate(struct gate *gate);
bool kdg_shut_gate(struct gate *gate);

/* clerk.c */
struct clerk *kdg_new_clerk(void);
bool kdg_await_idle(struct clerk *c, int64_t deadline);
bool kdg_await_report(struct clerk *c, int64_t deadline);
void kdg_assign(struct clerk *c, void (*task)(void *), void *argument);
void kdg_report(struct clerk *c);
bool kdg_is_wanted(const struct clerk *c);
void kdg_dismiss(struct clerk *c, void (*task)(void *), void *argument);

/* table.c */
int kdg_new_table(kedge_t *k, struct snapshot *s, const struct items *files, const struct span *spans, size_t count, int *fd);
int kdg_read_table(kedge_t *k, struct view *view, int fd);
void kdg_free_table(struct view *view);
uint32_t kdg_span_after(const struct view *view, uint64_t offset);

/* plan.c */
int kdg_plan(kedge_t *k, unsigned flags, struct span **spans, size_t *count);

/* safety.c */
bool kdg_cow_is_safe(struct range **private_memory, size_t *count, char why[REASON_BYTES]);

/* The functions from here to guard.c need the lock. */

/* notice.c */
bool kdg_take_ticket(kedge_t *k, struct snapshot *s, const struct message *begin, int *table_fd);
int kdg_send_notice(kedge_t *k);
void kdg_drop_notice(kedge_t *k);

/* buffers.c */
struct mapping *kdg_mapped(kedge_t *k, uint64_t id);
struct mapping *kdg_map(kedge_t *k, const struct message *m, int fd);
#define PAGES_NOT_READY "the pages of its buffer were not ready within KEDGE_MAX_STALL; checkpoint less often, or in C and Go protect the regions earlier"
void kdg_populate(struct mapping *m, uint64_t offset, uint64_t bytes);
bool kdg_populate_by(struct mapping *m, uint64_t offset, uint64_t bytes, int64_t deadline);
void kdg_unmap(kedge_t *k, uint64_t id);
void kdg_unmap_all(kedge_t *k);

/* snapshot.c */
void kdg_open_guard(kedge_t *k);
void kdg_drop_guard(kedge_t *k, const char *why);
void kdg_end_snapshot(kedge_t *k, enum phase phase);
void kdg_void(kedge_t *k, const char *why);
void kdg_forgo(kedge_t *k, const char *why);

/* chunks.c. `trusted` is memory that no other thread can be unmapping. */
bool kdg_copy_if_free(kedge_t *k, uint32_t chunk, struct range trusted);
void kdg_secure(kedge_t *k, uint64_t offset, uint64_t bytes, struct range trusted);
void kdg_read_ahead(kedge_t *k, uint64_t offset, uint64_t end, struct range trusted);
bool kdg_is_secure(const struct snapshot *s, uint64_t offset, uint64_t bytes);

/* finish.c */
void kdg_finish_step(kedge_t *k);
void kdg_release_patiently(kedge_t *k, const struct item *region);
void kdg_release(kedge_t *k, const struct item *region);
void kdg_finish(kedge_t *k);
void kdg_finish_patiently(kedge_t *k);
void kdg_orphan(kedge_t *k);

/* guard.c */
bool kdg_guard(kedge_t *k);
void kdg_guard_nothing_yet(kedge_t *k);
bool kdg_guard_span(kedge_t *k, const struct span *span);
void kdg_lift(kedge_t *k, uint64_t offset, uint64_t bytes);
void kdg_unguard(kedge_t *k);
void kdg_serve_faults(kedge_t *k);

/* helper.c */
int kdg_start_helper(kedge_t *k);
void kdg_stop_helper(kedge_t *k);

/* chores.c */
void kdg_wake(kedge_t *k);
void kdg_wake_soon(kedge_t *k);
void kdg_expect(kedge_t *k);
void kdg_want_huge_pages(kedge_t *k, struct item *region);

/* files.c */
int kdg_list_files(kedge_t *k, int64_t step, bool required, struct items *files);
int kdg_take_files(kedge_t *k, const struct items *files);
void kdg_leave_files(kedge_t *k, int64_t step);
void kdg_spend_files(kedge_t *k, int64_t step);
void kdg_drop_files(kedge_t *k);
bool kdg_forget_path(kedge_t *k, const char *name);
int kdg_restore_files(kedge_t *k, struct mapping *buffer);
void kdg_remove_folder(struct folder *folder);

#pragma GCC visibility pop
#endif
