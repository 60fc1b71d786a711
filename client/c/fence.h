/* Keeps the ranks of a replaced launch from the job's outputs. Without KEDGE_FENCE, none of this does anything. */
#ifndef KEDGE_FENCE_H
#define KEDGE_FENCE_H

#include <stdbool.h>

/* A place where the process looks for claims. */
struct lookout;

#pragma GCC visibility push(hidden)
/* From now on, this process runs only while it knows that no later launch has claimed the output's place.
 * Returns false with errno set. */
bool kdg_raise_fence(kedge_t *k, const char *output, struct lookout **lookout);
/* A launch whose claim there is known to be older than this one, whatever its number. */
int64_t kdg_earlier_launch(const struct lookout *lookout);
/* Whether the kernel refused a thread its timer at the last renewal. */
bool kdg_fence_has_gaps(void);
/* Together these drop the handle's lookouts that no output needs any more. */
void kdg_keep_lookout(struct lookout *lookout);
void kdg_drop_other_lookouts(const kedge_t *k);
/* For a handle that closes. A program may write its last lines after that, so the fence stays until the calling thread ends. */
void kdg_leave_fence(const kedge_t *k);
/* For the helper, with the handle's lock. It asks if the lease runs low, and returns in how many milliseconds to call again, or -1. */
int kdg_ask_for_vouch(const kedge_t *k);
void kdg_hear_vouch(int64_t asked);
/* Has the fence hold the calling thread, even if that has blocked all signals. */
void kdg_heed_fence(void);
#pragma GCC visibility pop

#endif
