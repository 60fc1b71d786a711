/* What rewind.c needs of events.c. Each path is the output's. */
#ifndef KEDGE_EVENTS_H
#define KEDGE_EVENTS_H

#include "rewind.h"

enum { CUT_PATH_BYTES = PATH_MAX + 32 };

static inline int directory_bytes(const char *path) { return strrchr(path, '/') ? (int)(strrchr(path, '/') + 1 - path) : 0; }

#pragma GCC visibility push(hidden)
void kdg_name_events(char events[CUT_PATH_BYTES], const char *path);
void kdg_show_events(const char *path, bool adding);
FILE *kdg_open_events(const char *path, const char *mode);
FILE *kdg_open_marks(const char *path, const char *list, const char *mode);
bool kdg_add_event(const char *path, const char *kind, int64_t first, uint64_t second);
int64_t kdg_key_of_mark(struct mark mark);
#pragma GCC visibility pop

#endif
