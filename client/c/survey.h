/* What the clerk does with a rank's outputs. Include internal.h first. */
#ifndef KEDGE_SURVEY_H
#define KEDGE_SURVEY_H

#include "berth.h"

struct survey {
  struct clerk *clerk;
  struct gate gate;
  const char *unwritten; /* the name of an output that is shorter than the program believes */
  struct items flushed;  /* the descriptors that have been flushed for the call in hand */
  /* The handle touches these lists only while the clerk is idle. Both go by the path of the run's file. */
  struct items files;  /* those that are followed */
  struct items berths; /* each item's text is one; none is ever removed */
  int code;            /* of the latest task */
  char error[KEDGE_ERROR_BYTES];
  /* A task's arguments. */
  struct berth *berth;
  const char *name, *run;
  int rank;
  struct mark mark;
  uint64_t epoch;            /* the run's */
  uint64_t saved_seq;        /* the latest checkpoint call that is known to be saved */
  bool accepted;             /* the leader has accepted the run */
  int64_t vouched[VOUCHERS]; /* the latest time at which the run is known to have been current */
  bool unsettled;            /* after a survey: some berth waits for a later time */
  enum voucher awaited;      /* the last of those for whom one waits */
};

/* The text of an item of k->outputs, so that it is freed with the item. */
struct output {
  struct mark mark;
  struct berth *berth;
  bool flushed;       /* for --output: the rank has been seen to write it, and Kedge flushed each descriptor at the latest call that found any */
  bool unsaved;       /* the restore that is under way has no mark for it, so its region is withdrawn meanwhile */
  uint64_t marked_in; /* the latest checkpoint call that had it, or that preceded its naming; UINT64_MAX once it is off the roll */
};

/* NULL once the name has been unprotected, or given to other memory. */
static inline struct output *protected_output(const kedge_t *k, const struct item *item) {
  const struct item *region = kdg_find(&k->regions, item->name);
  return region && item->text && region->address == (uintptr_t)item->text ? (struct output *)item->text : NULL;
}

static inline struct berth *kdg_berth_of(const kedge_t *k, const struct item *output) {
  return protected_output(k, output) ? protected_output(k, output)->berth : NULL;
}

#pragma GCC visibility push(hidden)
/* vouch.c */
uint64_t kdg_run_epoch(kedge_t *k);
/* For a berth that a restore has filled. If it is outranked, this waits for the store to show that the run is current even so. */
int kdg_check_not_outranked(kedge_t *k, const struct berth *b);
/* flush.c. The second refuses a file of --output that the first cannot answer for. */
void kdg_flush_streams(kedge_t *k);
int kdg_check_flushed(kedge_t *k, bool required);
/* runtimes.c. The printers are those of standard output. One that is out of reach is flushed only by its own binding. */
void kdg_flush_other_printers(void);
void kdg_flush_other_units(void);
bool kdg_has_printer_out_of_reach(void);
/* closer.c. The first gives -1 where the system cannot tell. The second says whether this process has since closed the file as a writer. */
int kdg_listen_for_closes(const char *place);
bool kdg_has_closed(int listener, const char *place);
/* relay.c. It gives 0 if there is none, and takes too long for a pause. */
pid_t kdg_find_relay(const char *real);
/* orphans.c. b is NULL for a mark that will not be saved. */
int kdg_protect_mark(kedge_t *k, const char *name, const struct berth *b, struct mark *mark, uint64_t bytes);
/* given.c. The first lists the names that --output gives to this rank, from an index of 0. */
bool kdg_next_given(const kedge_t *k, int *index, char name[MAX_NAME + 1]);
/* Both refuse a file that --output gives to rank 0, on any other rank that names it or has written to it. */
int kdg_check_not_given(kedge_t *k, const char *name);
int kdg_check_given_writers(kedge_t *k);

struct survey *kdg_new_survey(void); /* NULL with errno set */
void kdg_end_survey(struct survey *s);
/* After the clerk's report. */
struct mark kdg_surveyed_mark(const struct survey *s, const char *path);
bool kdg_is_listed(const struct survey *s, const char *path);

/* The rest need an idle clerk. */
void kdg_unlist_files(struct survey *s);
bool kdg_list_file(struct survey *s, const char *path);
/* Has the listed files marked, which the clerk reports, and then synced, which opens the gate. */
void kdg_start_survey(struct survey *s);
/* Finds or makes the berth for an absolute name, joins it, and lists its file. It is then s->berth. */
int kdg_admit_output(struct survey *s, const char *name, const char *run, int rank);
int kdg_restore_output(struct survey *s, struct berth *b, struct mark mark);
/* These two give KEDGE_ETIMEOUT if the clerk is still at it. The first takes each live berth as far as s->accepted and s->vouched allow. */
int kdg_advance_berths(struct survey *s, int64_t deadline);
int kdg_leave_berths(struct survey *s, int64_t deadline);
#pragma GCC visibility pop

#endif
