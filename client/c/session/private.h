/* For this directory alone. */
#ifndef KEDGE_SESSION_PRIVATE_H
#define KEDGE_SESSION_PRIVATE_H

#include "session.h"

struct session {
  char socket[PATH_MAX];
  char store[PATH_MAX]; /* empty until the agent tells, if the rank names none */
  char server[PATH_MAX]; /* of a store in a bucket, if the environment or the agent has named one */
  bool searching; /* socket is only a guess */

  int link; /* the helper sends on it too, but only a notice */
  uint64_t last_id, hello_id; /* hello_id is 0 once it is answered */
  struct status_page *status_page;
  uint64_t posted; /* the latest call on this connection that did not wait for the agent */
  struct published published; /* the last that was read whole */
  bool probed;

  uint64_t calls;
  uint64_t saved_seq, skipped_seq; /* the run's latest calls that are known to be so */
  uint64_t doubted; /* the latest that counts as skipped only because its agent has gone */
  uint64_t told; /* the latest whose skip a checkpoint call or a wait has returned */
  int64_t restores; /* that have ended, well or not, since the latest call */
  int64_t reconnect_at;
  bool skipped; /* the latest call was */
  bool unsafe; /* and that was because it would push out saved work */
  bool pinning; /* the latest call had KEDGE_PIN */
  int64_t own_skips, skips_at_own;
  char skip_reason[512];
  bool asked_after_feint; /* for its status; see kdg_must_feign */
  uint64_t advices; /* that a rehearsed rank has asked for since its first checkpoint call */
  char hold[HOLD_BYTES]; /* the reason that kedge_hold was last given, before call hold_seq */
  uint64_t hold_seq;
};

#pragma GCC visibility push(hidden)

/* address.c */
int kdg_reach(kedge_t *k, int64_t patience);

/* status.c */
void kdg_note_skip(kedge_t *k, const char *why);
bool kdg_is_cut_off(const kedge_t *k);
void kdg_note_loss(kedge_t *k);
void kdg_note_saved(kedge_t *k);

/* rehearsal.c */
bool kdg_must_await_stop(kedge_t *k);
bool kdg_rehearsal_advises(const kedge_t *k);

/* sigwatch.c */
void kdg_post_sigwatch(const kedge_t *k);
bool kdg_step_was_signalled(void);

#pragma GCC visibility pop
#endif
