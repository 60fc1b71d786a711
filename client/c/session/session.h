/* The rank's connection to its agent, and what it knows of its checkpoint calls. */
#ifndef KEDGE_SESSION_H
#define KEDGE_SESSION_H

#include "../snapshot/snapshot.h"

/* How long a call waits for its agent's socket to appear, as it does when an agent starts anew. */
#define SOCKET_PATIENCE (5 * SECOND)

enum { HOLD_BYTES = 256 };

/* Calls are numbered from 1. */
struct tally {
  uint64_t calls;
  uint64_t saved_seq, skipped_seq; /* the run's latest that are known to be so */
  bool unsafe;                     /* the latest was skipped because it would push out saved work */
};

#pragma GCC visibility push(hidden)

/* address.c. socket may be NULL. */
int kdg_set_address(kedge_t *k, const char *socket);

/* link.c. A deadline of NEVER still ends if the agent falls silent. */
int kdg_connect(kedge_t *k, int64_t patience, int64_t deadline);
int kdg_tell(kedge_t *k, struct message *m, const int *fds, int count);
int kdg_await(kedge_t *k, struct message *m, int *fd, int64_t deadline);
int kdg_ask(kedge_t *k, struct message *m, int *fd, int64_t deadline);
int kdg_fail_stopped(kedge_t *k);
void kdg_say_goodbye(kedge_t *k);
void kdg_close_link(kedge_t *k);
struct session *kdg_new_session(void); /* for the caller to free */
/* Whether the agent would restore from the probed checkpoint. A checkpoint call or a new connection ends that. */
bool kdg_is_probed(const kedge_t *k);
void kdg_set_probed(kedge_t *k, bool probed);

/* status.c */
void kdg_read_status(kedge_t *k); /* brings the tally up to date */
struct status_page *kdg_status_page(const kedge_t *k); /* NULL without an agent */
void kdg_note_void(kedge_t *k);

/* tally.c */
struct tally kdg_tally(const kedge_t *k);
void kdg_count_call(kedge_t *k, const struct attempt *a);
void kdg_count_restore(kedge_t *k);
struct message kdg_begin_message(const kedge_t *k, const struct attempt *a, uint64_t replaces);
bool kdg_post_call(kedge_t *k, struct attempt *a, const struct message *begin, int files); /* needs the lock; files may be -1 */
int kdg_ask_for_buffer(kedge_t *k, struct attempt *a, struct message *m, int files);
void kdg_give_up(kedge_t *k, const struct attempt *a, const char *cause);
int kdg_wait_for_call(kedge_t *k, int level, double timeout_s, kedge_info_t *info);
const char *kdg_skip_of_call(const kedge_t *k); /* why this rank has skipped the latest, or NULL */
bool kdg_has_untold_skip(const kedge_t *k);
const char *kdg_latest_skip(const kedge_t *k); /* its reason */
bool kdg_is_moot(kedge_t *k, uint64_t seq);

/* history.c. As kedge_hold, before the call with that number. */
void kdg_hold(kedge_t *k, const char *reason, uint64_t seq);

/* vouch.c */
bool kdg_await_vouch(kedge_t *k, enum voucher by, int64_t patience);
uint64_t kdg_run_epoch(kedge_t *k);
uint64_t kdg_store_id(const kedge_t *k);     /* 0 if it is not known */
uint64_t kdg_newest_saved(const kedge_t *k); /* the ID of the run's, or 0 */

/* rehearsal.c */
bool kdg_rehearsing(const kedge_t *k);
unsigned kdg_rehearse(kedge_t *k, void flush(void));
void kdg_date_call(const kedge_t *k, int64_t step);
bool kdg_must_feign(const kedge_t *k);
bool kdg_has_feigned(const kedge_t *k);
void kdg_end_feint(const kedge_t *k);
void kdg_note_set_up(const char *way, const char *note);

#pragma GCC visibility pop
#endif
