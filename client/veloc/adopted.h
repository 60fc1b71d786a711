/* Which names a job takes over from links in `persistent` that do not say who made them. The real library's links
 * look just like those that the job itself made under release 0.3.0, perhaps in a run that it has left.
 * A job with no checkpoint adopts all that it finds. For any other name the user decides, with KEDGE_VELOC_ADOPT.
 * Every checkpoint carries the decisions. Rank 0 keeps them, since only it lists the directory. */
#ifndef VELOC_ADOPTED_H
#define VELOC_ADOPTED_H

#include "entries.h"

#pragma GCC visibility push(hidden)

/* Comes after saved_open. Fails if a name that the checkpoint lacks has such links, and no decision. */
bool adopted_open(const char *directory, unsigned id);
/* The same for one name, whose links may be new, or which the run may have gone back behind. */
bool adopted_settle(const char *name);
/* Whether an entry of the directory is such a link, of a name that the job does not take over. */
bool adopted_declines(const char *name, const char *entry);
/* Adds the decisions to a checkpoint's entries. */
bool adopted_list(struct entries *all);
bool adopted_is_entry(const char *entry);

#pragma GCC visibility pop
#endif
