/* Which links in `persistent` a job made under release 0.3.0, in runs that it has left. They have no
 * tokens, and look like those that it took over. The checkpoints that it left tell them apart, but go once the job has gone on.
 * So PERSISTENT/.kedge-writers/NAME-JOB.own keeps the lowest version of a name that the job is known to have written,
 * and NAME-JOB.doubt the versions that it may have written. */
#ifndef VELOC_ABANDONED_H
#define VELOC_ABANDONED_H

#include "entries.h"

#pragma GCC visibility push(hidden)

/* Collective, at the start and after going back. It matters only if the checkpoint has no token. */
void abandoned_review(const char *directory, unsigned id);
/* That lowest version, or INT64_MAX. */
int64_t abandoned_from(const char *directory, const char *name);
/* Collective: whether a name has a link that may be of either kind. If so, it says what to do. */
bool abandoned_in_doubt(const char *directory, const char *name);

#pragma GCC visibility pop
#endif
