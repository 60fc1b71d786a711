/* Which version of a name a restart gets, and whether a run has continued that name's work. */
#ifndef VELOC_LINEAGE_H
#define VELOC_LINEAGE_H

#include "entries.h"

#pragma GCC visibility push(hidden)

void lineage_close(void);
/* Collective: the newest version up to limit that a restart can have, or -1. */
int lineage_test(const char *name, int limit);

enum origin { NOWHERE, KEDGE, PERSISTENT };
/* Collective: finds that version, and goes back to it if it is an older one. From KEDGE, regions lists what it has. */
enum origin lineage_select(const char *name, int version, struct entries *regions);
/* Returns ok. A failure stands until a restart from the same name succeeds. */
bool lineage_note_restart(const char *name, int version, bool ok);
void lineage_note_saved(const char *name);
/* For saved_commit. */
const struct entries *lineage_behind(void);
/* Why the run may not take this checkpoint, or NULL. It comes after saved_carry_others. */
const char *lineage_refusal(const char *name, int version);

bool lineage_has_restarted(void);

#pragma GCC visibility pop
#endif
