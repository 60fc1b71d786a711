/* Which checkpoint last wrote an original path. It tells a file that a user has changed from one that the job has
 * replaced. A path is entered before it is written, in a file of its own in PERSISTENT/.kedge-writers. That holds
 * "STATE TOKEN VERSION BYTES MTIME_NS NAME", a newline, and the real path that the directory had.
 *
 * A note is named after the way from the directory to the file, so that it is still right in a copy of both. The links
 * in PERSISTENT are absolute, as the real library's are, so each has a twin in .kedge-writers that holds that way.
 *
 * From before a checkpoint until its file is placed, NAME-ID.due there has the token, a hash of the directory's real path, a newline, and the way. */
#ifndef VELOC_WRITER_H
#define VELOC_WRITER_H

#include <limits.h>

#include "entries.h"

#define NOTES ".kedge-writers"

#pragma GCC visibility push(hidden)

struct writer {
  enum writer_state {
    NOT_NOTED, /* the real library or release 0.3.0 wrote the file */
    PLACING,   /* or the note cannot be read */
    PLACED,
    SAVED,      /* it is placed, and its checkpoint is known to have been saved */
    PLACED_PART /* like PLACED, but the checkpoint has regions too, so the file cannot stand in for it */
  } state;
  uint64_t token;
  int version;
  int64_t bytes, mtime_ns;
  char name[NAME_BYTES];
  char path[PATH_MAX]; /* as this run has it */
};

__attribute__((format(printf, 2, 3))) bool print_path(char path[PATH_MAX], const char *format, ...);
bool absolute(const char *name, char path[PATH_MAX]);
/* The same for every way to spell a file's directory, if that exists. */
bool canonical(const char *name, char path[PATH_MAX]);

bool writer_note(const char *directory, const struct writer *writer);
/* Makes the link to a writer's file, or removes one, with its twin. */
bool writer_link(const char *directory, const struct writer *writer, const char *link);
bool writer_unlink(const char *directory, const char *link);
struct writer writer_of(const char *directory, const char *path);
/* The same for a link's file. In a copy of the job's directory that is the copy's file, though the link leads to the first job's. */
struct writer writer_behind(const char *directory, const char *link);
/* Says durably that a process is to place a writer's file, or that it has done so. */
bool writer_announce(const char *directory, unsigned id, const struct writer *writer);
void writer_retire(const char *directory, unsigned id, const struct writer *writer);
/* Whether a file of this name is still to be placed. If so, it sets the token and the path. */
bool writer_find_due(const char *directory, unsigned id, const char *name, struct writer *due);
bool writer_is_due(const char *directory, unsigned id, const struct writer *writer);
bool writer_has_stamp(const struct writer *writer, const struct stat *info);

/* Enters this process's run in JOB-ID.runs, since jobs may share the directory. Unless it is writing a file, it does so only if
 * the job may have written some. */
bool writer_begin_run(const char *directory, unsigned id, bool is_writing);

#pragma GCC visibility pop
#endif
