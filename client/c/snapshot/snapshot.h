/* Copies memory into the agent's buffers, in a checkpoint call or after it. It is told which memory, and knows nothing of restores. */
#ifndef KEDGE_SNAPSHOT_H
#define KEDGE_SNAPSHOT_H

#include "../base/base.h"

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
  uint64_t reach;           /* the bytes that are mapped; those beyond the buffer's end may not be touched */
  char *base;               /* NULL if the slot is free */
  unsigned char *populated; /* for each chunk: its page table is filled */
  unsigned char *writable;  /* for each chunk */
  struct range unbarred;    /* offsets that cover those chunks */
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
  char why[sizeof((struct table *)0)->why];
};
enum { SYNCED, SYNCING, HANDED_OVER };

/* A BEGIN for a buffer that the rank took from the ticket, until it is sent. */
struct notice {
  int link;
  struct message message;
  int fds[2]; /* the table, or -1 if there is no notice; the files, or -1 */
};

/* The leader can show that no run of its allocation has replaced this one. Only the store knows of later allocations. */
enum voucher { BY_LEADER, BY_STORE, VOUCHERS };

/* All that one checkpoint call owns until the agent admits its snapshot. */
struct attempt {
  int64_t step, started, deadline;
  unsigned flags;
  bool by_value;
  bool overdue; /* the run's last two calls were not saved */
  uint64_t seq;
  const struct items *regions;
  struct items files;
  int table_fd, buffer_fd;
  bool announced;  /* the agent has the table, and learns the outcome from it */
  bool unrecorded; /* the store log lacks the program's pin */
};

/* The rank's own work on its files and new pages is not time for which the agent has kept it waiting. */
static inline void kdg_extend(struct attempt *a, int64_t since) {
  if (a->deadline != NEVER) a->deadline += kdg_now() - since;
}

/* Of the latest snapshot. */
struct figures {
  const char *mode, *reason;
  int64_t pause, stall;
};

#pragma GCC visibility push(hidden)

/* copier.c */
struct copier *kdg_new_copier(void); /* for the caller to free */
int kdg_start_copier(kedge_t *k);
void kdg_close_copier(kedge_t *k); /* only its descriptors, so that a child may call it */
struct figures kdg_figures(const kedge_t *k);
const char *kdg_take_void(kedge_t *k); /* why a snapshot has been voided since this was last asked, or NULL */
void kdg_report_void(kedge_t *k, const char *why);

/* helper.c */
void kdg_stop_helper(kedge_t *k);

/* chores.c */
void kdg_resize_region(kedge_t *k, uint64_t from, uint64_t to);
uint64_t kdg_region_bytes(const kedge_t *k);
void kdg_expect(kedge_t *k);
void kdg_want_huge_pages(kedge_t *k, struct item *region);

/* side.c */
void kdg_attach_side(kedge_t *k, int fd);
void kdg_detach_side(kedge_t *k); /* voids the open snapshot */
void kdg_ask_for_vouch(kedge_t *k);
int64_t kdg_vouched(const kedge_t *k, enum voucher by); /* the latest time at which the run is known to have been current */

/* gate.c */
#define NOT_SYNCED "its outputs were not synced within KEDGE_REQUIRED_TIMEOUT; check their file system"
void kdg_pass_gate(struct gate *gate, struct view *view);
void kdg_open_gate(struct gate *gate);
bool kdg_shut_gate(struct gate *gate);

/* table.c */
int kdg_read_table(kedge_t *k, struct view *view, int fd);
void kdg_free_table(struct view *view);

/* pause.c */
void kdg_begin_pause(kedge_t *k);
int kdg_draft_snapshot(kedge_t *k, struct attempt *a, struct gate *gate); /* gate is NULL without outputs */
void kdg_note_size(kedge_t *k, struct attempt *a);
bool kdg_has_buffer(const kedge_t *k);
void kdg_void_draft(kedge_t *k, const char *cause, const char *why);
void kdg_end_pause(kedge_t *k, const struct attempt *a);

/* lend.c */
void kdg_lend_core(kedge_t *k, const struct attempt *a, struct status_page *page); /* after the pause; page may be NULL */

/* field_snapshot.c */
void kdg_snapshot_field(kedge_t *k, const struct item *field, const struct strided *memory, uint64_t *sum);

/* finish.c */
enum haste { AS_A_STALL, PATIENTLY };
void kdg_secure_region(kedge_t *k, const struct item *region, enum haste haste);
int64_t kdg_finish_previous(kedge_t *k);
void kdg_finish_patiently(kedge_t *k);
void kdg_finish_at_exit(kedge_t *k);

/* lock.c. The holder may call no malloc while pages are protected. */
void kdg_lock(kedge_t *k);
void kdg_unlock(kedge_t *k);

/* The rest need the lock. A call takes these steps in this order, and only one of the first two. */
bool kdg_take_ticket(kedge_t *k, struct status_page *page, const struct notice *notice);
bool kdg_accept_buffer(kedge_t *k, const struct message *reply, int fd);
int kdg_map_pages(kedge_t *k, struct attempt *a);
void kdg_open_snapshot(kedge_t *k, const struct attempt *a);
int kdg_arm(kedge_t *k, const struct attempt *a, struct status_page *page);

bool kdg_has_side(const kedge_t *k);
int kdg_send_notice(kedge_t *k);
void kdg_forgo(kedge_t *k, const char *why);

/* buffers.c */
struct mapping *kdg_map(kedge_t *k, const struct message *m, int fd);
void kdg_populate(struct mapping *m, uint64_t offset, uint64_t bytes);
void kdg_unmap(kedge_t *k, uint64_t id);

#pragma GCC visibility pop
#endif
