/* An SCR dataset, and how it lies in a Kedge checkpoint and in the prefix.
 *
 * A file's key is "prefix/" and its path below SCR_PREFIX, so that the directory can move between
 * runs, or "root/" and its absolute path. If the ranks' prefixes differ, "upN/" stands for the directory
 * that holds them all, N levels above the first rank's. The region "scr1" is a row of strings that each end in a
 * zero byte: "held" or "in-place", the dataset's name, and then any of
 *
 *   KEY                                        a path that this rank routed
 *   file MODE BYTES MTIME_NS BASE SLOT KEY     a struct file
 *   facts TOKEN COUNT SHARED ASKED CURRENT     the fields of struct dataset with those names
 *   home STORE HOME                            the same
 *   rights RIGHTS GROUP                        the same
 *   inherited KEY                              a file that is still the copy with which its directory began
 *   part OFFSET BYTES file ...                 this rank's share of a file that several wrote
 *
 * The checkpoint has the files of a held dataset under their keys, a link as a file with its text, and less than a whole
 * file as KEY@OFFSET. Those of the other kind are only at their own paths. The first release wrote neither "file" nor "facts",
 * 0.3.0 no "home", and 0.5.0 none of the last three. */
#ifndef SCR_DATASET_H
#define SCR_DATASET_H

#include <argz.h>
#include <limits.h>

#include "dropin.h"
#include "scr.h"

#pragma GCC visibility push(hidden)

enum { SCR_FAILURE = 1, KEY_BYTES = SCR_MAX_FILENAME + 8 };

/* With its number, the name of a dataset that the program did not name. */
#define UNNAMED "scr.dataset."

/* Where the program opens a dataset's files. */
enum where {
  IN_KEDGE,
  STAGED, /* beside their own paths, to which they move once the checkpoint is saved */
  IN_PLACE
};

/* Whom the modes of a rank's files speak of. The numbers are stored. */
enum rights {
  ANY_GROUP, /* it is not known */
  ONE_GROUP,
  PRIVATE,  /* some had an ACL */
  AS_IF_NEW /* they were written only in Kedge, so they get what any new file would */
};

struct strings {
  char *argz;
  size_t bytes;
};

/* Items of one size, which begin with a uint64_t if they are to be sorted or found. */
struct list {
  char *at;
  size_t bytes, room;
};

struct dataset {
  char name[SCR_MAX_FILENAME];
  int64_t number; /* the step of its checkpoint */
  int64_t id;     /* of that checkpoint, if it was restored */
  enum where where;
  bool held;                      /* Kedge has the files, or will */
  uint64_t token;                 /* tells it from every other dataset; 0 if the first release wrote it */
  int64_t count;                  /* of the job's checkpoints, up to this one */
  bool shared;                    /* two ranks routed one path */
  bool asked;                     /* the program that wrote it calls SCR_Have_restart */
  char current[SCR_MAX_FILENAME]; /* the SCR_CURRENT that it descends from */
  uint64_t store;                 /* of a restored one: the store_hash of the run that wrote it */
  char home[SCR_MAX_FILENAME];    /* and its real_prefix, or nothing */
  struct strings keys;            /* that this rank routed */
  struct strings files;           /* that it answers for; a directory comes before its contents */
  struct strings inherited;       /* of a restored one: the keys of those that it did not write */
  struct strings parts;           /* that it holds: see spread.c */
  struct list spread, differing;  /* the hashes of all ranks' files that are held so, and of those whose own paths have other bytes */
  enum rights rights;
  gid_t group;
  bool seeded;                    /* a staged file begins as a copy of the one at its own path */
  bool placed;                    /* its files were all put at their own paths, and no later ones over them */
  bool disputed;                  /* of a restored one: the job or the user may have changed one there */
  struct list paths;              /* of a restored one: see dataset_list_paths */
  struct strings announced;       /* of an output: the keys that this rank was the first to route */
  struct list before;             /* and a struct writer for each file that was there */
};

/* A file or directory at, below or beside a routed path. Each routed path has a staging directory,
 * which slot names. It stands for the first `base` bytes of the key. */
struct file {
  const char *key;
  mode_t mode;
  int64_t bytes, mtime_ns;
  int base;
  uint64_t slot;
  const char *line; /* in dataset.files */
};

#define FOR_EACH_STRING(string, list) for (const char *string = NULL; (string = argz_next((list).argz, (list).bytes, string));)
#define FOR_EACH_FILE(f, dataset) for (struct file f = {0}; dataset_next_file(dataset, &f);)
#define FOR_EACH(type, item, list) for (type *item = (type *)(list).at; item && (char *)item < (list).at + (list).bytes; item++)

/* list.c */

bool list_add(struct list *list, const void *items, size_t bytes);
void list_clear(struct list *list);
void list_sort(struct list *list, size_t item_bytes);
void *list_find(const struct list *list, uint64_t hash, size_t item_bytes);
/* Collective: joins the ranks' lists, on rank 0 or on all. */
bool list_share(const struct list *mine, struct list *all, bool to_every_rank);
/* Collective: if ok holds on every rank, gives all the sorted hashes of each. It clears mine. */
bool list_share_hashes(struct list *mine, bool ok, struct list *all);

/* paths.c */

bool set_prefix(const char *dir);
const char *prefix(void);
/* Collective, for the next four, path_hash and job_mark. From then on, every rank has the first one's prefix. */
void identify_prefix(void);
/* Up to 0.5.0, each rank's keys went by its own. */
void use_own_prefix(bool own);
const char *real_prefix(void);
uint64_t store_hash(void);
/* Whether a restored dataset came with a copy of another job's prefix and store, and that prefix is still there. */
bool is_of_another_job(const struct dataset *d);
/* The key that a name had in a dataset that was written under another prefix. It is false for any other. */
bool former_key_of(const struct dataset *d, const char *name, char key[KEY_BYTES]);
bool is_below_prefix(const char *key);
bool key_of(const char *name, char key[KEY_BYTES]);
bool own_path(const char *key, char path[SCR_MAX_FILENAME]);
/* The key of a name, as if it were not below the prefix. */
bool root_key_of(const char *name, char key[KEY_BYTES]);
/* A hash of the key. In a copy of the prefix it differs for a path outside it, which the two then share. */
uint64_t key_hash(const char *key);
/* That of the key which its path has under the first rank's prefix, so that a file has one line in the table of writers. */
uint64_t path_hash(const char *key);
/* The top bits of each new token, which tell this job's staged files from those of others in the same directory. */
enum { MARK_SHIFT = 40 };
unsigned job_mark(void);
/* The routed path itself, with no stamp yet. */
struct file routed_file(const char *key);
/* DIR/.kedge-new/TOKEN/SLOT/NAME, for a file whose own path is DIR/NAME. */
bool staged_path(const struct dataset *d, const struct file *f, char path[SCR_MAX_FILENAME]);
/* The staging directory of f's SLOT, or the one `up` levels above it. */
bool staging_dir(const struct dataset *d, const struct file *f, int up, char path[SCR_MAX_FILENAME]);
/* staged_path, which also makes the directories above it. Those of the program's own that are missing get its umask, unless the file is being put back. */
bool make_staged_path(const struct dataset *d, const struct file *f, bool put_back, char path[SCR_MAX_FILENAME]);

/* dataset.c */

bool add_string(struct strings *list, const char *format, ...) __attribute__((format(printf, 2, 3)));
void dataset_clear(struct dataset *d);
struct file dataset_parse_file(const char *line);
bool dataset_add_file(struct dataset *d, const struct file *f);
bool dataset_next_file(const struct dataset *d, struct file *f);
bool dataset_has_key(const struct dataset *d, const char *key);
bool is_routed_directory(const struct dataset *d, const struct file *f);
/* The outermost key that this rank routed and that key lies below, or NULL. */
const char *routed_directory_above(const struct dataset *d, const char *key);
/* Collective: the sorted hashes of every rank's files, and of the directories above them. */
bool dataset_list_paths(const struct dataset *d, struct list *paths);
bool dataset_route_write(struct dataset *d, const char *name, char path[SCR_MAX_FILENAME]);
bool dataset_route_read(const struct dataset *d, const char *name, char path[SCR_MAX_FILENAME]);
/* Says that every earlier dataset has been written by now. */
void dataset_note_time(void);
/* Where the program was told to write a routed path. */
bool dataset_written_path(const struct dataset *d, const char *key, char path[SCR_MAX_FILENAME]);
bool dataset_commit(const struct dataset *d, bool wait);
/* Probes, and fails if the checkpoint is not a dataset. */
int dataset_probe(kedge_info_t *info, size_t *record_bytes);
/* Collective: restores the newest checkpoint, with dropin_restore or dropin_reread. Returns KEDGE_OK, KEDGE_NONE or an error. */
int dataset_restore(struct dataset *d, int (*restore)(void));
/* Collective: takes the run back to a checkpoint that dropin_reread has given it. */
bool dataset_go_back(void);

/* gather.c */

/* Collective: sets d->shared. If every rank is valid, syncs and lists what they wrote. */
bool dataset_gather(struct dataset *d, bool valid);
/* Lists what is at or below an own path, if anything is. */
bool dataset_list_existing(struct dataset *d, const char *key);

/* opened.c: all but the last are collective. */

/* From now on, notes when d's files are read at their own paths. */
void opened_watch(const struct dataset *d);
enum reading { NOT_READ, PERHAPS_READ, READ };
enum reading opened_verdict(void);
void opened_forget(void);

/* inherited.c */

/* SCR_KEDGE_INHERIT. */
bool inherited_read_setting(void);
bool directories_inherit(void);
/* Unlists a restored dataset's inherited files. */
bool inherited_drop(struct dataset *d);
/* Collective: with no setting, they refuse a restored dataset, or a gathered one, that has such files. */
bool inherited_may_restart(const struct dataset *d);
bool inherited_may_save(const struct dataset *d);

/* restart.c: collective. */

/* With publish, the checkpoint is put at its own paths at once. With bypass, it is put there
 * when it is offered. current is SCR_CURRENT, or NULL. */
bool restart_open(const char *current, bool publish, bool bypass);
void restart_close(void);
/* Sets *offered to the checkpoint that the program should read, or NULL. */
bool restart_offer(const struct dataset **offered);
/* The program takes that offer. */
bool restart_begin(void);
bool restart_complete(bool valid);
/* SCR_Current. */
bool restart_from(const char *name);
/* Why the run may not push out the job's checkpoints, or NULL. Ends the offer if it is about to take one. */
const char *restart_refusal(bool checkpointing);
/* Whether the files of the checkpoint before may be the only copy of work that this run does not continue. */
bool restart_is_doubtful(void);
/* An output may have replaced files of the offered checkpoint. */
void restart_note_output(void);
/* Gives a new dataset its place in the job's history. */
void restart_describe(struct dataset *d);
/* What is known of the checkpoint that a restart would get: no name if nothing. It has no keys or files. */
const struct dataset *restart_newest(void);
void restart_note_newest(const struct dataset *d);
/* Puts that checkpoint at its own paths, unless it has been. */
bool restart_publish_newest(void);
/* Whether the program has called SCR_Have_restart. */
bool restart_was_asked(void);
/* Restores the newest checkpoint, or SCR_CURRENT, unless that has been done. */
bool restart_load(void);

/* advice.c */

bool advice_open(void);
void advice_note_checkpoint(double seconds);
bool advice_was_stop(void);

#pragma GCC visibility pop
#endif
