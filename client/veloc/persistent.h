/* The directory that VeloC's `persistent` setting names. In it, NAME-ID-VERSION.dat is either a link to
 * a routed file at its original path, or regions that the real library wrote: their count, the id and
 * size of each, and then their bytes. */
#ifndef VELOC_PERSISTENT_H
#define VELOC_PERSISTENT_H

#include <limits.h>

#include "entries.h"

#pragma GCC visibility push(hidden)

bool persistent_open(unsigned id);

/* Starts to copy a routed file to its original path, if that is due. A file that is there stays until persistent_settle. */
bool persistent_flush(const char *name, int version, const char *routed, const char *original);
/* Waits for the copy. It replaces a file only if the checkpoint was saved. */
bool persistent_settle(bool saved);
bool persistent_is_busy(void);
/* Whether a user has changed the file at the original path. Any change is reported. */
bool persistent_is_edited(const char *name, int version);

/* Collective: the newest version up to limit that is whole on every rank, or -1. *any tells whether a rank has one at all. */
int persistent_find(const char *name, int limit, bool *any);
bool persistent_path(const char *name, int version, char path[PATH_MAX]);
/* Sets copies to a version's regions. A routed file has none. */
bool persistent_read(const char *name, int version, struct entries *copies);

#pragma GCC visibility pop
#endif
