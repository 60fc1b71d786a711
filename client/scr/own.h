/* A dataset's files at their own paths: who wrote what is there, and how Kedge replaces it. */
#ifndef SCR_OWN_H
#define SCR_OWN_H

#include "dataset.h"

#pragma GCC visibility push(hidden)

/* writers.c */

#define PLACED_LIST ".kedge-placed"

enum state {
  UNKNOWN,
  PLACING,   /* the checkpoint may have been moved here; number and the stamp are those of the one before */
  PLACED,    /* and so were all of its files, so any change is the user's */
  DISTURBED, /* an output may have written some of its paths since */
  DOUBTED,   /* one has changed since a run routed it, and it is not known whether that run was still alive */
  OUTPUT     /* token is that of the checkpoint before the output, or 0 */
};

struct writer {
  uint64_t path, token;
  int64_t number, bytes, mtime_ns;
  enum state state;
  uint64_t beside; /* the slot of a file that was written beside a routed path, or 0 */
};

/* The number of a checkpoint that the job has taken over. Kedge has no copy of that, so it must not pass for an earlier one. */
#define TAKEN_OVER INT64_MAX

/* Collective: reads the table, for the next four. */
bool writers_load(void);
void writers_forget(void);
struct writer writer_of(const char *key);
bool writers_have(enum state state);
/* The sorted slots beside which another checkpoint than d has written. */
bool writers_list_beside(const struct dataset *d, struct list *slots);
struct writer writer_for(const struct dataset *d, const struct file *f, enum state state);
/* Collective: if ok holds on every rank, enters their lists, which all have one state. It clears the list.
 * DISTURBED and DOUBTED, which may be mixed, enter nothing, and mark the checkpoints that have those paths. */
bool writers_note(struct list *mine, bool ok);

/* inspect.c */

/* What is at a file's own path. */
enum finding {
  MISSING = 1,
  SAME = 2,
  EDIT = 4,        /* the user's change of this checkpoint's file */
  EARLIER = 8,     /* an earlier checkpoint's file, as it was placed */
  LATER = 16,      /* a later one's */
  RESULT = 32,     /* an output that followed this checkpoint */
  FOREIGN = 64,    /* anything else */
  UNREADABLE = 128 /* which has been reported */
};
bool read_held_link(const struct file *f, char text[PATH_MAX]);
/* Compares a file's own path with Kedge's restored copy. */
enum likeness compare_with_held(const struct dataset *d, const struct file *f);
/* It goes by the table as it was last loaded. */
enum finding examine(const struct dataset *d, const struct file *f);
/* Collective: the bits that any rank has. */
unsigned on_any_rank(unsigned bits);

enum condition {
  ABSENT,     /* some file is only in Kedge, or nowhere */
  INTACT,     /* all are at their own paths */
  EDITED,     /* the user has changed one since */
  SUPERSEDED, /* a finished output has replaced them all */
  OVERWRITTEN /* the job has replaced one, and Kedge has no copy */
};
/* Collective: brings back what was set aside of a dataset that Kedge does not hold, finishes a move that a crash cut short,
 * and compares the restored dataset with its own paths. */
bool dataset_inspect(struct dataset *d, enum condition *condition);

/* edits.c: the edits of a held checkpoint that a restart has read. All but edits_have are collective. */

bool edits_load(const struct dataset *d);
/* Whether the file at an own path is one of those that were last loaded. */
bool edits_have(const struct dataset *d, const struct file *f, const struct stat *info);
/* Enters those that are at its own paths now. */
bool edits_note(const struct dataset *d);
/* If any have been set aside, puts the checkpoint at its own paths, with them. */
bool edits_bring_back(struct dataset *d);

/* place.c: all but the last three are collective. */

/* Whether one of the own paths is taken. With whole, so is a routed directory that exists. */
bool dataset_would_overwrite(const struct dataset *d, bool whole);
/* Moves a saved checkpoint's staged files to their own paths. With careful, what they replace is
 * set aside, unless it is an earlier checkpoint's. */
bool dataset_place(struct dataset *d, bool careful);
/* The same for any other dataset, which must replace nothing. */
bool dataset_place_unsaved(struct dataset *d);
/* The same as dataset_place, for a move that may have begun. It does nothing if a file is gone. */
bool dataset_finish_placing(struct dataset *d);
/* Stages the files that were set aside, if the dataset is whole with them. */
bool dataset_stage_from_aside(const struct dataset *d);
/* Copies the restored files to their own paths, except over the user's edits. In the flush at a job's end, a later output stays too. */
bool dataset_publish(struct dataset *d, bool at_end);
/* Enters the dataset as placed. With precious, a careful move will set its files aside. */
bool dataset_note_placed(const struct dataset *d, bool precious);
bool is_staged(const struct dataset *d, const struct file *f);
void dataset_discard_staged(const struct dataset *d);
/* Deletes the files at their own paths, or where they were set aside, if they are still the dataset's by the table as it was last loaded. */
bool dataset_unlink(const struct dataset *d);

/* spread.c */

/* Collective: deals out the files of these staging slots, whose list is sorted. */
bool spread_files(struct dataset *d, const struct list *slots);
bool is_spread(const struct dataset *d, const struct file *f);
bool spread_hand_over(const struct dataset *d);
/* Collective: sets a restored dataset's spread and differing. */
bool spread_compare(struct dataset *d);
/* Writes this rank's parts of the staged files with these hashes. */
bool spread_fill(const struct dataset *d, const struct list *wanted);

/* rights.c */

/* Comes before each written file is added to the dataset. */
void rights_note(struct dataset *d, const char *path, const struct stat *info);
/* The mode to make a copy with, and its rights once it is whole. */
mode_t rights_at_first(const struct dataset *d, mode_t mode);
bool rights_grant(const struct dataset *d, mode_t mode, const char *path);

/* takeover.c */

bool takeover_route(const char *key, const char *path);
/* Collective: ends such a restart, which the program may have failed to read. */
bool takeover_finish(bool read);

/* seed.c */

/* Makes a routed path's staged one a copy of what is at its own. */
bool seed(const struct dataset *d, const struct file *routed, const char *staged);
/* Whether a file is still the copy that was made with its directory. */
bool is_only_seeded(const struct dataset *d, const struct file *f);
/* Collective: unlists the copies in a routed directory of what a path below it has been routed for too.
 * It fails if the program has written one file differently through two routes. */
bool seed_drop_outdone(struct dataset *d);
void seed_discard(const struct dataset *d, const struct file *f);

/* aside.c */

/* Whether an entry of a routed directory is the store, or Kedge's own. Its parents' path must be real. */
bool is_kedges(const char *path, mode_t mode);
/* The job's own directory has its input, and much else that no checkpoint replaces. */
bool holds_job(const char *real);

/* Collective: they go before and after the next two. The second reports what was set aside. */
void aside_begin(void);
void aside_end(void);
/* Moves what is at key, which d needs, to a .kedge-kept directory. */
bool set_aside(const struct dataset *d, const char *key);
/* Collective: sets aside what d's routed directories hold besides its files. Files of no known writer go only with all. */
bool sweep_directories(const struct dataset *d, bool all);
/* Collective: sets aside what other checkpoints wrote beside a restored one's routed paths. */
bool sweep_beside(const struct dataset *d);
/* Whether a file has been set aside unchanged, and where. */
bool find_aside(const struct file *f, char path[SCR_MAX_FILENAME]);

/* output.c: an output is written in place. */

#define ANNOUNCED "prefix/.kedge-writing"
enum { ANNOUNCEMENT_BYTES = KEY_BYTES + 64 };

/* Adds a struct writer for everything at or below key. */
bool output_list_present(const char *key, enum state state, struct list *present);
bool output_make_announced(void);
bool output_is_announced(const char *link);
bool output_sync_announced(void);
/* Comes before the program gets a path. */
bool output_announce(struct dataset *d, const char *key);
/* Collective: enters what the output wrote, after the checkpoint with that token. Only what it may delete stays in d. */
bool output_enter(struct dataset *d, uint64_t after, bool *wrote);
/* Collective: the same, and takes its announcements back. */
bool output_finish(struct dataset *d, uint64_t after);
/* Collective: enters an output that failed, or that a crash cut short. */
bool output_abandon(void);
void output_close(void);

/* loose.c: what a program routes outside any dataset. */

#define LOOSE "loose"

bool loose_announce(const char *name);
/* Collective: enters what has changed there as an output, and then sets *wrote. */
bool loose_finish(uint64_t after, bool *wrote);
/* Lists the paths of a dead run's announcement, if they have changed since. */
bool loose_judge(const char *announcement, struct list *paths);

#pragma GCC visibility pop
#endif
