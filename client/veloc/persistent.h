/* The directory that VeloC's `persistent` setting names. In it, NAME-ID-VERSION.dat is either a link to
 * a routed file at its original path, or regions that the real library wrote: their count, the id and
 * size of each, and then their bytes. */
#ifndef VELOC_PERSISTENT_H
#define VELOC_PERSISTENT_H

#include <limits.h>

#include "entries.h"

#pragma GCC visibility push(hidden)

bool persistent_open(unsigned id);
/* Comes after saved_open, and fails if the user has to say which names the job takes over. */
bool persistent_adopt(void);

/* Starts to copy a routed file to its original path, if that is due. A file that is there stays until persistent_settle. */
bool persistent_flush(const char *name, int version, uint64_t token, const char *routed, const char *original, bool has_regions);
/* Waits for the copy. It replaces a file only if the checkpoint was saved. */
bool persistent_settle(bool saved);
/* After a restore, and with no copy under way: places the version's file, if a crash kept that from being done. */
bool persistent_resume(const char *name, int version, uint64_t token);
bool persistent_is_busy(void);
/* Whether a user has changed the file of the checkpoint with this token, of which held is Kedge's copy. If so, path is
 * where it is. Any change is reported. asked is the program's name for the file, or NULL. */
bool persistent_is_edited(const char *name, int version, uint64_t token, const char *asked, const char *held, char path[PATH_MAX]);
/* Whether that has met a change which may be the job's or the user's. The run can then restart from nothing. */
bool persistent_is_disputed(void);

/* Collective: the newest version up to limit that is whole on every rank, or -1. *any tells whether a rank has one that may have been saved. */
int persistent_find(const char *name, int limit, bool *any);
/* Where a version's file can be read. */
bool persistent_file(const char *name, int version, char path[PATH_MAX]);
/* Whether that is a routed file. */
bool persistent_is_routed(const char *name, int version);
/* Sets copies to a version's regions. A routed file has none. */
bool persistent_read(const char *name, int version, struct entries *copies);

#pragma GCC visibility pop
#endif
