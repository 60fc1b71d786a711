/* The one rule by which Kedge changes a user's output. The core and `kedge run --watch` both use it. */
#ifndef KEDGE_REWIND_H
#define KEDGE_REWIND_H

#include <stdbool.h>
#include <sys/stat.h>
#include <sys/types.h>

#include "../kedge.h"

enum { NO_OUTPUT = -1, WHOLE_OUTPUT = -2, SUMMED_BLOCK = 16 << 10, HELD_FOR_EACH_ROW = 4, HELD_ALONE = 8 };

/* What a file held at a checkpoint. It is stored: see internal/format/bundle-format.md. */
struct mark {
  int64_t bytes;  /* NO_OUTPUT if there was no file */
  uint64_t sum;   /* of the first and last of them; 0 if only the length is known */
  uint64_t inode; /* which a copy of the directory changes */
  int64_t summed; /* how many of the first bytes chain covers, in whole blocks */
  uint64_t chain; /* each block's sum, seeded with that of the block before */
  int64_t held;   /* how the rank has been seen to write it. Release 0.4.0 set it to 1. */
  int64_t events; /* the length of its list of cuts, which tells a file that Kedge moved aside from a later one with the same bytes */
};

/* The directory that kdg_look_surely makes for a moment at a missing name. Its mode tells it from a user's. */
static inline bool kdg_is_probe(const struct stat *info) { return S_ISDIR(info->st_mode) && (info->st_mode & 01777) == 01000; }

#pragma GCC visibility push(hidden)
/* Marks a file's first bytes, or all with WHOLE_OUTPUT. KEDGE_EINVAL says that it can never be
 * cut; the mark of a NetCDF or HDF5 file is good even so. text says why it failed. */
int kdg_mark_output(const char *path, int64_t bytes, struct mark *mark, char text[KEDGE_ERROR_BYTES]);
/* Brings a file back to its mark, or leaves it as it is and fails. text says why, or what was done. */
int kdg_rewind_output(const char *path, struct mark mark, char text[KEDGE_ERROR_BYTES]);
/* Puts a copy in the file's place, so that a process that still has it open can no longer add to it.
 * That happens once for each launch's number. */
int kdg_renew_output(const char *path, int64_t launch, char text[KEDGE_ERROR_BYTES]);

/* The steps of kdg_mark_output. A missing file gives an fd of -1, and no error. */
int kdg_open_output(const char *path, int *fd, struct stat *info, char text[KEDGE_ERROR_BYTES]);
int kdg_quietly(int fd); /* returns that descriptor, whose reads then leave the access time alone: see seed.c */
int kdg_mark_file(const char *path, int fd, int64_t bytes, struct mark *mark, char text[KEDGE_ERROR_BYTES]);
bool kdg_begins_with_mark(const char *name, int fd, struct mark mark);
/* Adds up to `most` more of the marked bytes to the chain, and returns how many. */
int64_t kdg_sum_further(int fd, struct mark *mark, int64_t most);
/* Syncs the directory that has the file, or the file that a link leads to. */
bool kdg_sync_name(const char *path);
/* Syncs the directory that has the name. */
bool kdg_sync_directory(const char *path);
bool kdg_sync_file_system(const char *path); /* of that directory, unless it has gone */

/* For an output whose bytes lie elsewhere than at its name. Its cuts go by the name. */
int kdg_rewind_file(const char *name, const char *file, struct mark mark, char text[KEDGE_ERROR_BYTES]);
/* Adds the marked bytes to the empty file `to`, from the output's latest version and its cuts. `from` is -1 if that version has gone.
 * The first *common bytes are that version's. KEDGE_NONE says that a run has already begun the output anew at this mark. */
int kdg_copy_marked(const char *name, int from, struct mark mark, int to, int64_t *common, char text[KEDGE_ERROR_BYTES]);
int kdg_note_away(const char *name, struct mark mark, char text[KEDGE_ERROR_BYTES]);
/* Lists the chain of a mark that has been summed to its end only since a checkpoint took it. */
bool kdg_note_sum(const char *name, struct mark saved, struct mark whole);
void kdg_delete_sums(const char *name);
/* What the first run found that named a finished output again. */
struct finding {
  bool listed, found;
  struct mark mark; /* has a sum if the user had changed the file */
};
struct finding kdg_listed_finding(const char *name, struct mark finished);
bool kdg_list_finding(const char *name, struct mark finished, struct finding finding);
/* Whether a rank went on from a finished output's mark before a course's checkpoint call, or -1 if that cannot be told. */
int kdg_was_taken(const char *name, struct mark finished, uint64_t course, uint64_t call);
bool kdg_list_taking(const char *name, struct mark finished, uint64_t course, uint64_t calls);
bool kdg_undo_taking(const char *name, struct mark finished, uint64_t course, uint64_t calls); /* a file that gains no row may get its old inode's number again */
/* Brings a hidden list of cuts into the open. */
void kdg_show_cuts(const char *name);
enum {
  KEEP_LISTED = 1, /* the file is the latest version, so a restore may want to undo the cut */
  KEEP_ITSELF = 2  /* it is about to lose its name, so the whole of it needs no copy */
};
/* Keeps what a file has from `offset` on, if anything, as a new cut. */
int kdg_keep_rest(const char *name, int fd, int64_t offset, unsigned how, char text[KEDGE_ERROR_BYTES]);
/* Keeps all of a file, unless `longer` begins with its bytes. */
int kdg_keep_unless_begins(const char *name, int fd, int longer, unsigned how, char text[KEDGE_ERROR_BYTES]);

bool kdg_copy_bytes(int from, int64_t at, int64_t end, int to, int64_t to_at);
bool kdg_are_equal(int a, int64_t a_at, int b, int64_t b_at, int64_t bytes);
int64_t kdg_common_bytes(int a, int b, int64_t most); /* with which both files begin */
bool kdg_are_zeros(int fd, int64_t at, int64_t end);
__attribute__((format(printf, 3, 4))) int kdg_say(char *text, int code, const char *format, ...);
int kdg_output_error(char *text, const char *action, const char *path);

/* access.c. The first makes a file that does not exist, with the group, mode and ACL of an open one, or with -1 for its owner alone. */
int kdg_create_like(const char *path, int source);
bool kdg_copy_rights(int from, int to);
bool kdg_is_as_closed(int fd, int model); /* nobody can read it who cannot read the model */
bool kdg_limit_rights(int from, int to); /* takes away the mode's bits that `from` lacks */
bool kdg_make_own_directory(const char *path, mode_t mode); /* in which nobody else can write; it may exist */

/* opened.c. Whether the program has such a descriptor for a file, whose path has no links. It asks no file system. */
enum opened { OPEN_AT_ALL, OPEN_TO_WRITE, OPEN_TO_OVERWRITE, OPEN_UNTIL_EXEC };
bool kdg_is_open_here(const char *real, enum opened how);
/* Whether it is open for writing in this process, in one that started it, or in the script around `kedge run`. */
bool kdg_is_open_in_job(const char *real);
bool kdg_is_open_in_sight(const char *real); /* the same, for any process that /proc shows */
/* Whether a process that this one has started has itself opened it for writing. */
bool kdg_is_open_in_child(const char *real);
struct items;
/* One of these files that a descendant writes while it reads a pipe, or NULL. It is quick enough for a pause. */
const struct item *kdg_find_piped(const struct items *files);
bool kdg_is_printed_to(const char *place); /* by this process */
void kdg_visit_descriptors(void (*visit)(void *context, const char *real, int fd), void *context);
/* The first number of a line of /proc/PID/status, or -1. */
int64_t kdg_process_status(pid_t pid, const char *field);
#pragma GCC visibility pop

#endif
