/* A run's own file for an output, and the names around it. For the output NAME, and a run whose ID has the hash RUN:
 *
 *   NAME                     a link to the current run's file; once the job has ended, that file itself
 *   .NAME.kedge-aside        the same, while `kedge run` keeps it from a program that is starting
 *   .NAME.kedge-seed         see seed.c
 *   .NAME.kedge/RUN/NAME     the run's file. A later run removes its directory, so that the path leads nowhere.
 *   .NAME.kedge/RUN.ranks/   an entry for each rank that uses the file
 *   .NAME.kedge/RUN.keeper   names the rank that acts for them all, and shows that the leader has accepted the run
 *   .NAME.kedge/RUN.left     shows that too, once that rank has left
 *   .NAME.kedge/RUN.link1-2  links that wait to become NAME
 *   .NAME.kedge/RUN.epoch    see stamp.c, which also makes RUN.turn
 *   .NAME.kedge/RUN.fed      see feed.c
 *   .NAME.kedge/RUN.latch    see latch.c
 *   .NAME.kedge/RUN.guards   see guardians.c
 *   .NAME.kedge/RUN.live     see shield.c
 *   .NAME.kedge/RUN.spare    see spare.c; it is left as NAME.kedge-spare
 *   NAME.kedge-sums, -marks  see events.c
 *   .kedge-refused-HASH      see relay.c
 *   .kedge-relaunch-HASH     see relay.c
 *   NAME.kedge-anew          the user's word that the output is to begin anew: see versions.c
 *   NAME.kedge-bare          see seed.c
 *   NAME.kedge-trial         see trial.c, which also has NAME.kedge-appends
 *   NAME.kedge-old/          see former.c
 */
#ifndef KEDGE_RUN_FILE_H
#define KEDGE_RUN_FILE_H

#include "outputs.h"
#include "rewind.h"

enum { RUN_DIGITS = 16, NO_RANK = -1, NO_SEED = -1, RUN_FILE_PATH_BYTES = PATH_MAX + 512 };

/* How long a file system's client may go on denying a name that its server has. */
#define CACHE_PATIENCE (120 * SECOND)

/* The mode of a new file of --output, until its first rows bring the rights of the program's file. Only its owner can read it. */
enum { AWAITS_RIGHTS = 0601 };

/* In a finished output's mark: the restore has left its file alone, which may have been another job's. */
enum { UNGUARDED = 32 };

#define ANY_EPOCH UINT64_MAX

#define NOT_APPENDED "has been emptied, moved or rewritten; open its path only to append, as with \"a\" or position='append'"
#define NOT_CLOSED "is open as a compressed stream, which no cut leaves whole; close it before each checkpoint, or compress it once it is finished"

/* How a program's own file goes into the run's. */
struct feed {
  int64_t base, skipped; /* the run's file has at `base` what the program's has at `skipped` */
  int64_t taken;         /* how far the program's file has been copied */
  uint64_t skipped_sum;  /* of all the bytes before `skipped`; 0 in a note of release 0.5.0 */
  void *sign;            /* see seed.c; NULL unless both files had rows at the restore */
  void *first_sign;      /* the same, in the file's first page */
  uint64_t sign_value;
  struct timespec modified; /* the program's file, at the restore */
  struct mark seen;      /* the program's file, when it was last measured */
  bool unproven;         /* the program did not have it open at the restore, and has yet to show that it appends: see trial.c */
  int64_t written_before; /* by this process to any file, at the restore; or -1 */
  bool from_start;       /* the output begins with this launch, so nothing that the program has written is skipped */
  bool rewritten;        /* it has been refused for that, which later rows could hide */
  bool running;          /* its note has been made */
  int fd;                /* of that file, while a copy is unfinished */
};

/* What has been done to a file of --output: see closer.c. */
struct heard {
  bool own_close;   /* this process has closed it as a writer */
  bool other_write; /* another has written to it */
  bool other_row;   /* another has written to it, and was the last to close that descriptor */
};

/* A Fortran unit. Only one of direct access may skip records. */
enum unit { NO_UNIT, DIRECT_UNIT, FORMATTED_UNIT, UNFORMATTED_UNIT };

struct stamp {
  uint64_t epoch;
  uint64_t store;       /* a hash of its identity, or 0 if that is not known */
  uint64_t begun_after; /* the ID of a checkpoint that was saved before the output began, or 0 */
};

/* What an output's stamps say to one store's job. */
struct claims {
  uint64_t latest;  /* the highest epoch that has it or has finished it: 0 if none has, or ANY_EPOCH if that cannot be told */
  bool own, others; /* some stamp is this store's; some is another's */
};

/* A rank's time between two checkpoint calls. A course is a run's, from one restore to the next. */
struct stint {
  uint64_t course, calls, rank;
};

struct run_file {
  char *name;  /* absolute, as the program spelt it; the cuts go by it */
  char *place; /* where the user's own links lead */
  char *aside, *seed_note, *home, *file, *hidden; /* the last is RUN.live */
  char run[RUN_DIGITS + 1];
  int rank;
  bool fed;          /* --output gives it */
  bool unvetted;     /* the job names it at its first start, and no `kedge run` has looked at the job's script */
  struct stamp stamp; /* the run's, once the leader has accepted it */

  /* The rest is cleared when the rank leaves. */
  struct tenure {
    bool joined, keeper;
    bool inherited;    /* an earlier process of this rank, with the same run ID, has left rows in the file */
    bool live;         /* the file has begun as this run's version of the output */
    int64_t staged_at; /* when the earlier runs were listed, or 0 */
    enum voucher by;   /* the store, if the run would take the place of any file */
    bool outranked;    /* a later epoch may have the output, so even a restore needs the store */
    bool settled;      /* the leader has since shown the run to be current, and the rank has done its part of taking over */
    struct items earlier;
    bool filled, away; /* by a restore to `mark`, which may have been told to begin anew */
    bool copied;       /* it did so from other files, which still have the rows until the run takes over */
    bool has_rights;   /* the run's file has taken those of the output */
    bool revived;      /* the output was missing, and its spare had the rows */
    bool continued;    /* the file goes on from one that this run has finished, and nobody has changed */
    bool in_turn;      /* the file goes on from where another rank has finished it */
    bool contested;    /* the rank is dropping it, and another may be naming it */
    bool shielded;     /* see shield.c */
    bool spared;       /* the rank keeps RUN.spare */
    struct mark mark;
    uint64_t begun_after; /* as the latest version's stamp says */
    ino_t source;   /* of the version that the file follows on from */
    int64_t common; /* how many bytes they share */
  } t;
  struct feed feed;
  int64_t seed; /* the length with which the launch's file began, until a second restore; or NO_SEED */
  int shield; /* see shield.c; the program's descriptor through which the name leads, or -1 */
  bool on_trial, masked;        /* see trial.c */
  int calls, calls_before_mask; /* that have found no new row, while the feed was in doubt */
  int closes; /* see closer.c; -1 unless the rank has yet to show that it writes a file of --output */
  int writers; /* see closer.c; -1 but for rank 0's file of --output, from its restore on */
  struct heard heard; /* by that, since the last survey */
  bool open;        /* the program had a descriptor for it at the latest flush */
  bool appending;   /* each had O_APPEND */
  int64_t offset;   /* where that stood */
  enum unit unit;   /* whose that was */
  bool seekable;    /* each was a C stream's or a Python file's, which write wherever it stands */
  bool has_zeros;   /* the program has been seen to write some to a formatted unit */
  bool makes_holes; /* its file system has been seen to store zeros so */
  bool lost; /* its directory went after it had settled */
  bool left; /* the rank has left it while it was live */
  uint64_t dropped_in; /* the first checkpoint call that lacked it, until its spare is deleted; or 0 */
  char paths[];
};

/* The file that the program writes, as its descriptors show it. */
static inline const char *kdg_written_file(const struct run_file *b) { return !b->fed ? b->file : b->shield >= 0 ? b->hidden : b->place; }

#pragma GCC visibility push(hidden)
/* run_file.c. A result's text says why it failed. */
int kdg_new_run_file(const char *name, const char *run, int rank, struct run_file **b, char *text); /* for the caller to free; a rank's makes missing directories */
/* Makes the run's file if need be, and counts the rank among its users. */
int kdg_join_run_file(struct run_file *b, char *text);
void kdg_end_tenure(struct run_file *b);
/* Fails if the run's directory has gone. */
int kdg_check_run_file(const struct run_file *b, char *text);
int kdg_tell_of_eviction(const struct run_file *b, char *text);
const char *kdg_name_member(const struct run_file *b, char path[RUN_FILE_PATH_BYTES]);
const char *kdg_run_entry(const struct run_file *b, const char *run, const char *ending, char path[RUN_FILE_PATH_BYTES]);
const char *kdg_run_file(const struct run_file *b, const char *run, char path[RUN_FILE_PATH_BYTES]);
const char *kdg_name_beside(const struct run_file *b, const char *kind, char path[RUN_FILE_PATH_BYTES]); /* NAME.kedge-KIND */
const char *kdg_link_text(const struct run_file *b);
/* Whether a name is a link to a run's file, and to which run's. */
bool kdg_linked_run(const struct run_file *b, const char *link, char run[RUN_DIGITS + 1]);
/* Takes from a run the means to change the output's name. */
bool kdg_disarm_run(const struct run_file *b, const char *run);
bool kdg_remove_run(const struct run_file *b, const char *run);
/* As lstat, but by the server's word, and not a cache's. */
bool kdg_look_surely(const char *path, bool *found, struct stat *info);
/* As rename, to a name that another rank may be looking at in that way. */
bool kdg_rename_surely(const char *from, const char *to);

/* guardians.c */
int kdg_await_guards(const struct run_file *b, uint64_t course, char *text);
void kdg_remove_guards(const struct run_file *b, const char *run);

/* latch.c */
int kdg_latch_run_file(const struct run_file *b, char *text);
void kdg_unlatch_run_file(const struct run_file *b);

/* release.c */
int kdg_leave_run_file(struct run_file *b, char *text);
int kdg_tell_of_hidden_rows(const struct run_file *b, int code, char *text);
/* Renames the run's file into place, and removes the rest. */
int kdg_release(const struct run_file *b, char *text);

/* spare.c */
const char *kdg_name_left_spare(const struct run_file *b, char path[RUN_FILE_PATH_BYTES]);
int kdg_renew_spare(struct run_file *b, char *text);
/* For a file that has been seen to grow to so many bytes by appending. */
bool kdg_update_spare(const struct run_file *b, int64_t bytes);
/* KEDGE_EUNSAFE says that the run's file has lost rows, and that the spare has been left for that reason. */
int kdg_leave_spare(const struct run_file *b, char *text);

/* former.c */
/* Whether the kernel says that some process could write to the output, which no run has. */
bool kdg_is_finished_file_held(const struct run_file *b);
/* For a file that is about to lose the name `path`. */
int kdg_keep_former(const struct run_file *b, const char *path, char *text);
/* Frees the room of the rows that the run's file has too. It comes before any is added, since the latest may still have readers. */
void kdg_thin_formers(const struct run_file *b, int own);
/* For `kedge run`, once its launches have ended. What their scripts wrote becomes a cut. */
int kdg_release_formers(const struct run_file *b, char *text);

/* stamp.c */
bool kdg_stamp_run(const struct run_file *b);
void kdg_raise_stamp(const char *file, struct stamp run); /* so that no earlier epoch adds to an output that it has finished */
bool kdg_has_stamp(int fd);
bool kdg_copy_stamp(int from, int to);
bool kdg_read_stamp(int fd, struct stamp *stamp);
struct claims kdg_read_claims(const struct run_file *b, uint64_t store);
/* The first notes that a rank withdraws the output, and the second tells that to one which names it next. */
bool kdg_stamp_turn(const struct run_file *b, struct stint now);
struct stint kdg_last_turn(const struct run_file *b);
/* Whether more ranks than one have finished a file, and so hold its mark. */
bool kdg_stamp_shared(const struct run_file *b);
bool kdg_is_unshared(int fd);
/* Whether some rank's part of the checkpoint that a course began with has the file as finished, and with which mark. */
void kdg_stamp_kept(const char *path, uint64_t course, struct mark mark);
bool kdg_is_kept(const char *path, uint64_t course, struct mark *mark);

/* versions.c */
/* Makes the run's file what b->t.mark describes, or fails. It changes no other run's. */
int kdg_fill_from_versions(struct run_file *b, char *text);
/* Keeps as cuts all that the earlier versions have and the run's file lacks, so that they can lose their names. */
int kdg_keep_versions(struct run_file *b, char *text);

/* takeover.c */
/* Fails if the program or a script has the output open by its public name. */
int kdg_check_not_held(const struct run_file *b, char *text);
/* Fails if a script that the rank cannot see may have it open. */
int kdg_check_no_stranger(const struct run_file *b, char *text);
/* For a run that the leader has accepted. */
int kdg_stage_run_file(struct run_file *b, char *text);
/* Only once the leader has shown the run to be current at some time after it was staged. */
int kdg_take_over(struct run_file *b, char *text);

/* fill.c */
/* Stages, and makes the run's file what the mark describes. It changes no other run's. */
int kdg_fill_run_file(struct run_file *b, struct mark mark, char *text);
/* Frees the room of the copies that a restore has made, once it has failed. */
void kdg_unfill_run_file(struct run_file *b);
/* For an output that is named after the restore. It goes on from where the job has finished it, if it has. `finished` may be NULL. */
int kdg_resume_run_file(struct run_file *b, const struct mark *finished, struct stint now, char *text);
/* For an output that begins with no restore, in a file that an earlier process with this run's ID may have used. */
int kdg_check_not_inherited(struct run_file *b, char *text);

/* shield.c. The first is for the program's own thread. */
int kdg_shield_feed(struct run_file *b, char *text);
int kdg_unshield_feed(const struct run_file *b, char *text);
bool kdg_is_shield_text(const char *target);

/* seed.c. The first two are for `kedge run`, and the first gives SEEDED if it has made the file. */
enum { SEEDED = KEDGE_NONE };
int kdg_seed_launch(const struct run_file *b, bool resumed, bool rowless, char *text);
bool kdg_has_own_entry(const char *path);
bool kdg_is_unread(const struct run_file *b, const struct stat *info);
bool kdg_forget_seed(const struct run_file *b);
int64_t kdg_seed_bytes(const struct run_file *b);
int64_t kdg_unused_seed_bytes(const struct run_file *b); /* NO_SEED once a run of this launch has taken the output over */
bool kdg_was_misled(const struct run_file *b);
int kdg_refuse_misled(const struct run_file *b, char *text);
int kdg_match_feed(struct run_file *b, char *text);
bool kdg_set_sign(struct feed *f, int fd);
void kdg_drop_sign(struct feed *f);
bool kdg_was_begun_anew(const struct feed *f, const struct stat *info);
bool kdg_has_only_new_rows(const struct run_file *b, const struct stat *info);
int kdg_make_bare(const struct run_file *b, char *text); /* gives KEDGE_OK if that would change nothing */
int kdg_check_no_header(const struct run_file *b, char *text);

/* trial.c. The last is for `kedge run`. */
int64_t kdg_bytes_written(void);
bool kdg_is_in_doubt(const struct feed *f);
int kdg_begin_trial(struct run_file *b, char *text);
int kdg_suspend_trial(struct run_file *b, char *text);
int kdg_judge_growth(struct run_file *b, const struct stat *info, char *text);
int kdg_judge_last_growth(struct run_file *b, char *text);

/* feed.c */
uint64_t kdg_sum_of_start(const struct run_file *b, int fd, int64_t bytes);
/* Where the part of a launch's file begins that is worth a cut, if it has `common` bytes of the `saved` ones. */
int64_t kdg_start_of_news(int64_t common, int64_t saved);
bool kdg_is_fed_file(const struct run_file *b, const struct stat *info);
/* Has all that the program writes from now on follow what the run's file holds. */
bool kdg_has_been_fed(const struct run_file *b);
int kdg_restart_feed(struct run_file *b, char *text);
int kdg_note_feed(struct run_file *b, char *text);
int64_t kdg_restored_bytes(const struct run_file *b); /* as that note says, for any rank; or 0 */
/* Closes the program's file to those who cannot read the output. */
void kdg_close_feed(const struct run_file *b);
/* Together these bring the run's file up to date. The first is brief, and copies all that a checkpoint call reads. */
int kdg_feed_ends(struct run_file *b, int64_t first_bytes, char *text);
bool kdg_feed_rest(struct run_file *b);
/* For `kedge run`, once the program has gone. KEDGE_EUNSAFE says that its file is missing, or is not what was copied, and has been left alone. */
int kdg_finish_feed(const struct run_file *b, char *text);
/* Before that, if it has exited with 0. KEDGE_EUNSAFE says that it must be launched again. */
int kdg_judge_ended_feed(const struct run_file *b, char *text);
#pragma GCC visibility pop

#endif
