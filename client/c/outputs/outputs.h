/* Keeps the files that the program appends to in step with its checkpoints. */
#ifndef KEDGE_OUTPUTS_H
#define KEDGE_OUTPUTS_H

#include "../snapshot/snapshot.h"

#pragma GCC visibility push(hidden)

/* output.c */
int kdg_mark_outputs(kedge_t *k, int64_t deadline, bool required, struct gate **gate);
int kdg_fit_outputs(kedge_t *k, bool to_saved); /* gives their regions the probed checkpoint's size, or again their own */
int kdg_admit_given_outputs(kedge_t *k);
int kdg_claim_outputs(kedge_t *k); /* has those that no restore is to fill begin */
int kdg_check_seeds(kedge_t *k);   /* fails if a file of --output had rows at the launch and has none now, or the reverse */
void kdg_claim_outputs_at_last(kedge_t *k);
int kdg_rewind_outputs(kedge_t *k, bool trial); /* a trial changes only this run's own files */
void kdg_discard_trial(kedge_t *k);             /* for a restore that has failed on any rank */
int kdg_restart_feeds(kedge_t *k);
void kdg_move_units(kedge_t *k, int (*move)(const char *path, const char *name, int64_t bytes, char last));
void kdg_trust_outputs(kedge_t *k);
void kdg_settle_outputs(kedge_t *k);
int kdg_leave_outputs(kedge_t *k);
int kdg_give_output_path(kedge_t *k, const char *name, char *path, size_t size, bool started); /* started: the run has its state */
struct outputs *kdg_new_outputs(void);
void kdg_free_outputs(struct outputs *o);

/* flush.c */
void kdg_flush_by_binding(kedge_t *k, int64_t (*flush)(const char *path, const char *name, int fd));

/* runtimes.c */
void kdg_flush_other_units(void);

#pragma GCC visibility pop
#endif
