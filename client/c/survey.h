/* What the clerk does with a rank's outputs. Include internal.h first. */
#ifndef KEDGE_SURVEY_H
#define KEDGE_SURVEY_H

#include "rewind.h"

struct survey {
  struct clerk *clerk;
  struct gate gate;
  struct items files; /* by absolute path; the handle changes the list only while the clerk is idle */
  int code;           /* of the latest task */
  char error[KEDGE_ERROR_BYTES];
  /* A task's arguments. */
  const char *path;
  struct mark mark;
  int64_t renew; /* the launch's number, or 0 for no copy */
};

#pragma GCC visibility push(hidden)
struct survey *kdg_new_survey(void); /* NULL with errno set */
void kdg_end_survey(struct survey *s, int64_t deadline);
/* After the clerk's report. */
struct mark kdg_surveyed_mark(const struct survey *s, const char *path);

/* The rest need an idle clerk. */
void kdg_unlist_files(struct survey *s);
bool kdg_list_file(struct survey *s, const char *path);
/* Has the listed files marked, which the clerk reports, and then synced, which opens the gate. */
void kdg_start_survey(struct survey *s);
int kdg_check_output(struct survey *s, const char *path);
int kdg_try_restore(struct survey *s, const char *path, struct mark mark);
int kdg_restore_output(struct survey *s, const char *path, struct mark mark, int64_t renew); /* of a listed file */
#pragma GCC visibility pop

#endif
