/* What the SCR and VeloC libraries need beyond kedge.h, chiefly names for checkpoints and going
 * back to an older one. One rank does those for the whole run. This header is not installed. */
#ifndef KEDGE_HISTORY_H
#define KEDGE_HISTORY_H

#include <pthread.h>
#include <stdbool.h>
#include <sys/stat.h>

#include "kedge.h"

/* It is part of the protocol: see protocol.h. */
typedef struct {
  int64_t id, step;
  int32_t durable, passed_over;
  char label[1024];
} kedge_kept_t;

/* Names this rank's next checkpoint call. */
int kedge_label(kedge_t *k, const char *label);
/* For a caller that cannot show that its next checkpoint is as good as the last. Whichever of the following calls
 * is first to be saved also pins the checkpoint before it, with the reason as the pin's note. Any one rank may ask. */
void kedge_hold(kedge_t *k, const char *reason);
/* For a command that goes on from a checkpoint which an earlier command has restored or saved. The leader judges whether the job still does. */
void kedge_go_on_from(kedge_t *k, int64_t id);
/* kedge_skip in place of a checkpoint call with this step and these flags, so that a missed pin is remembered. */
int kedge_skip_call(kedge_t *k, int64_t step, unsigned flags, const char *why);
/* For a binding whose programs may move their arrays after any save, straight after kedge_open. Only KEDGE_SNAPSHOT=cow then gives cow. */
void kedge_prefer_copy(kedge_t *k, const char *reason);
/* Fields, from a binding in which a kedge_field_t is slow to make. Each has four texts, which end in NULs and may be empty: its name, type, note
 * and array. Its numbers are its address, dimensions, order and these flags, its shape, any strides, and the four lists of any block. */
enum { KEDGE_PACKED_SAME = 1, KEDGE_PACKED_STRIDES = 2, KEDGE_PACKED_BLOCK = 4, KEDGE_PACKED_ARRAY = 8 };
typedef struct {
  const int64_t *numbers;
  const char *texts;
  size_t count;
} kedge_packed_t;
/* kedge_fields and kedge_save_fields for those. The pause includes the time for which the binding has held the program already. */
int kedge_packed_fields(kedge_t *k, const kedge_packed_t *fields);
int kedge_save_packed(kedge_t *k, int64_t step, unsigned flags, const kedge_packed_t *fields, int64_t paused_ns);
/* The description of a region in the checkpoint that a restore would take, or "". It probes if needed, so a restore must follow on all ranks. */
int kedge_saved_description(kedge_t *k, const char *name, const char **description);
/* For a binding that can flush its language's buffers, before each save and at both ends of a load. flush gets each output that the program has open, by its path,
 * its name and a descriptor. It returns how long the file should be, -1 if it does not know the file, or one of the values below.
 * The second is -1 from a binding that may have missed a buffer, so that the program must declare the output. Within a save this does nothing. */
enum { KEDGE_COMPRESSED_FILE = -2, KEDGE_UNDECLARED_FILE = -3 };
/* One of these is added to the length of a Fortran unit that is not of direct access. */
#define KEDGE_FORMATTED_FILE (INT64_C(1) << 62)
#define KEDGE_UNFORMATTED_FILE (INT64_C(1) << 61)
#define KEDGE_DIRECT_FILE (INT64_C(1) << 60)
void kedge_flush_outputs(kedge_t *k, int64_t (*flush)(const char *path, const char *name, int fd));
/* For a binding whose files do not notice what is written under them, after each load. move is to put such a file at its end, which comes after
 * so many bytes, and returns whether it had to. */
void kedge_move_units(kedge_t *k, int (*move)(const char *path, const char *name, int64_t bytes, char last));
/* For a library that restores before its program reads anything. What that has written so far to a file of --output comes before the restore.
 * Only the first call after a restore counts. */
int kedge_restart_outputs(kedge_t *k);
/* For a binding that has loaded a file of code since its first set-up began. The one that is being computed is recalled only while that stays as it is. */
void kedge_set_up_loaded(kedge_t *k, const char *path);
/* For a binding that cannot tell which code it has loaded. The set-up that is being computed is not remembered. */
void kedge_set_up_unsummed(kedge_t *k, const char *why);
/* kedge_restore for a run that needs the checkpoint's bytes, and does not go back to it. Its outputs stay as they are. */
int kedge_reread(kedge_t *k, kedge_info_t *info);
/* The checkpoints that are kept and not lost, oldest first, for the caller to free. */
int kedge_list_kept(kedge_t *k, kedge_kept_t **kept, size_t *count);
/* The same, with the version of a VeloC name that each holds, or -1, for the caller to free too. */
int kedge_list_versions(kedge_t *k, const char *name, kedge_kept_t **kept, int64_t **versions, size_t *count);
/* It rises while a long save gets on, or a drain that one of the run's calls waits for. */
uint64_t kedge_room_beat(const kedge_t *k);
/* Pins the newer checkpoints, and does as `kedge rollback` does. That ends the run. */
int kedge_roll_back(kedge_t *k, int64_t id);
/* Whether a file is this user's. beside is any name in its directory. */
bool kedge_is_own(const struct stat *info, const char *beside);
/* Opens a note that Kedge is to believe: a regular file, which only its owner may write if it is new. Returns a descriptor, or -1 with errno.
 * That is EPERM if whatever has the name belongs to another user. */
int kedge_open_note(const char *path, int flags);
/* The same for a note that is a symbolic link. It reads the link's text. */
bool kedge_read_note_link(const char *path, char *text, size_t room);
/* Deletes the files that a checkpoint call has left for a second try, and forgets their names. */
void kedge_discard_files(kedge_t *k);
/* How many ranks the run has, and which this is, as its options or its launcher said. */
int kedge_run_size(const kedge_t *k);
int kedge_run_rank(const kedge_t *k);
/* The job's store, or "" if its name is too long for the agent to tell. */
const char *kedge_store_name(const kedge_t *k);
/* Gives an open, private file the group, mode and ACL of another, or fewer rights. Returns 0, or -1 with errno. */
int kedge_copy_rights(int from, int to);
/* Starts a thread with no signals, whose stack has room beside the program's thread-local data. Returns 0 or an errno. */
int kedge_start_thread(pthread_t *thread, void *(*run)(void *), void *argument, const char *name);

#endif
