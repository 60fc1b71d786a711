/* Keeps the ranks of a replaced launch from the job's outputs. Without KEDGE_FENCE, none of this does anything. */
#ifndef KEDGE_FENCE_H
#define KEDGE_FENCE_H

#include <stdbool.h>

#pragma GCC visibility push(hidden)
/* Gives the path to which an output's name leads, even if no file is there yet. Each node may have a link of its own. */
void kdg_follow_links(const char *output, char file[PATH_MAX]);
/* From now on, this process runs only while it knows that no later launch has claimed the output's directory.
 * Returns false with errno set. */
bool kdg_raise_fence(kedge_t *k, const char *output);
/* Whether the kernel refused a thread its timer at the last renewal. */
bool kdg_fence_has_gaps(void);
/* For a handle that has no outputs left. */
void kdg_lift_fence(const kedge_t *k);
/* For a handle that closes. A program may write its last lines after that, so the fence stays until the calling thread ends. */
void kdg_leave_fence(const kedge_t *k);
/* For the helper, with the handle's lock. It asks if the lease runs low, and returns in how many milliseconds to call again, or -1. */
int kdg_ask_for_vouch(const kedge_t *k);
void kdg_hear_vouch(int64_t asked);
/* Has the fence hold one of Kedge's own threads too. */
void kdg_heed_fence(void);

/* Claims an output's directory for this launch. Returns 1 if earlier ranks may run for
 * another kdg_outwait_leases, or 0 if none can, or -1. Both touch the file system. */
int kdg_claim_directory(const char *store, const char *output);
void kdg_outwait_leases(void);
/* Notes that they have run out, so that this launch's later programs need not wait. */
void kdg_confirm_claim(const char *store, const char *output);
#pragma GCC visibility pop

#endif
