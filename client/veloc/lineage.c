#include "lineage.h"

#include <poll.h>
#include <stdio.h>
#include <string.h>
#include <sys/param.h>

#include "history.h"
#include "persistent.h"

static struct lineage {
  struct entries continued; /* names that the run has checkpointed, or with bytes of 1, has only restarted from */
  struct entries behind;    /* the others, with the version that each had at the point that it goes on from */
  struct entries asked;     /* names whose newest version it has asked for */
  bool restarted, behind_is_due;
  bool told_none;     /* one of those has no version above 0 */
  bool held;          /* it has asked for a pin since that point */
  int64_t taken_over; /* 1 more than the version that `persistent` gave it for a name that Kedge does not have */
  char failed_name[NAME_BYTES];
  bool rejected; /* that failure was the program's verdict, or a restore's */
} run;

void lineage_close(void) {
  entries_clear(&run.continued);
  entries_clear(&run.behind);
  entries_clear(&run.asked);
  run = (struct lineage){0};
}

bool lineage_has_restarted(void) { return run.restarted; }

static struct entry *find_continued(const char *name) { return entries_find(&run.continued, name); }

static bool is_continued(const char *name) { return find_continued(name) != NULL; }

static void note_continued(const char *name, int version, bool restarted) {
  struct entry entry = {.id = version, .bytes = restarted}, *known = find_continued(name);
  strcpy(entry.name, name);
  if (known) *known = entry;
  else entries_add(&run.continued, entry);
}

void lineage_note_saved(const char *name) {
  struct entry *known = entries_find(&run.behind, name);
  if (known) *known = run.behind.at[--run.behind.count];
}

/* A restart within the run gives up what the run has written, just as a new launch would. */
static void forget_written(void) {
  for (size_t i = run.continued.count; i--;)
    if (!run.continued.at[i].bytes) run.continued.at[i] = run.continued.at[--run.continued.count];
}

/* A question about older versions, from a run that is under way, is no attempt to restart. */
static void note_not_found(const char *name) {
  if (!*run.failed_name && !is_continued(name)) strcpy(run.failed_name, name);
}

bool lineage_note_restart(const char *name, int version, bool ok) {
  if (!*run.failed_name || !strcmp(run.failed_name, name)) {
    strcpy(run.failed_name, ok ? "" : name);
    run.rejected = !ok;
  }
  if (ok) forget_written(), note_continued(name, version, true);
  run.restarted |= ok;
  run.behind_is_due |= ok;
  return ok;
}

static bool find_older(const char *name, int lowest, int highest, struct older *older) {
  if (!dropin_everywhere(!persistent_is_disputed()) || !older_find((struct wish){name, .by_version = true, .min_step = lowest, .max_step = highest}, older)) return false;
  if (!older->id)
    return dropin_tell("version %d of %s%s was asked for, but is not kept; see `kedge list`", highest, name,
                       lowest < highest ? " or an older one" : "");
  /* A program may pass different verdicts on different ranks. */
  return dropin_everywhere(!run.rejected) || older_may_stand_in(older);
}

/* For a name that Kedge does not have. */
static int find_persistent(const char *name, int limit) {
  bool any = false;
  int version = dropin_may_replace() ? -1 : persistent_find(name, limit, &any);
  if (version < 0 && any) note_not_found(name);
  run.told_none |= version < 0;
  if (version >= 0) run.taken_over = (int64_t)version + 1;
  return version;
}

static int find_saved(const char *name, int *version, struct entries *regions) {
  int code = saved_find(name, version, regions);
  run.rejected |= code < 0; /* so a program that then asks for an older version has not chosen it */
  if (code == KEDGE_OK && saved_is_inherited()) run.taken_over = (int64_t)*version + 1;
  return code;
}

/* A job that died in its first round after a takeover has a version of all its names only in `persistent`. */
static bool is_taken_over(const char *name, int version) {
  struct older older;
  bool any;
  return run.taken_over == (int64_t)version + 1 &&
         older_find((struct wish){name, .by_version = true, .min_step = version, .max_step = version}, &older) && !older.id &&
         persistent_find(name, version, &any) == version;
}

static bool has_written(void) {
  for (size_t i = 0; i < run.continued.count; i++)
    if (!run.continued.at[i].bytes) return true;
  return false;
}

int lineage_test(const char *name, int limit) {
  int newest, code;
  /* This call's only failure means that there is no version, and the program would begin again. */
  while ((code = find_saved(name, &newest, NULL)) == KEDGE_EUNREACHABLE && !has_written()) poll(NULL, 0, 1000);
  struct older older;
  entries_note(&run.asked, name, 0);
  if (code == KEDGE_NONE) return find_persistent(name, limit);
  run.told_none |= code == KEDGE_OK && newest == 0;
  if (code == KEDGE_OK && newest <= limit) return newest;
  if (code == KEDGE_OK && is_taken_over(name, limit)) return limit;
  if (code == KEDGE_OK && find_older(name, 0, limit, &older)) return (int)older.step;
  note_not_found(name);
  return -1;
}

static bool go_back(const char *name, int version, struct entries *regions) {
  struct older older;
  int found;
  if (!find_older(name, version, version, &older)) return false;
  entries_clear(regions);
  saved_close();
  /* A restore takes another checkpoint if that one has been lost meanwhile. */
  return older_go_back(&older) && saved_find(name, &found, regions) == KEDGE_OK && found == version;
}

enum origin lineage_select(const char *name, int version, struct entries *regions) {
  int newest, code = find_saved(name, &newest, regions);
  if (code == KEDGE_NONE && find_persistent(name, version) == version) {
    dropin_tell("Kedge does not have %s, so the restart reads version %d from the `persistent` directory", name, version);
    return PERSISTENT;
  }
  if (code == KEDGE_NONE) {
    dropin_tell("the job has no version %d of %s", version, name);
    return NOWHERE;
  }
  if (code == KEDGE_OK && newest > version && is_taken_over(name, version)) {
    dropin_tell("another name has only version %d, so the restart reads that of %s from the `persistent` directory too", version, name);
    kedge_hold(dropin.kedge, "the next run went back to the version that the job had taken over");
    dropin.continues = true;
    return PERSISTENT;
  }
  if (code == KEDGE_OK && (newest == version || go_back(name, version, regions))) return KEDGE;
  note_not_found(name);
  return NOWHERE;
}

/* Notes how far the names that the run has not read had come at the point that it goes on from, or -1. */
static void note_behind(void) {
  struct entry unread = {0};
  int newest;
  uint64_t token;
  entries_clear(&run.behind);
  for (size_t index = 0; saved_next_name(&index, unread.name, &newest, &token);) {
    unread.id = -1;
    for (const struct entry *e = run.continued.at; e < run.continued.at + run.continued.count; e++)
      if (e->bytes) unread.id = MAX(unread.id, saved_version_beside(e->name, unread.name));
    if (!is_continued(unread.name)) entries_add(&run.behind, unread);
  }
  run.behind_is_due = run.held = false;
}

const struct entries *lineage_behind(void) { return &run.behind; }

/* One pin is enough, since that checkpoint carries every name. */
static void hold_saved(const char *name, int newest) {
  if (run.held) return;
  run.held = dropin.continues = true;
  kedge_hold(dropin.kedge, "the next run wrote a name again that it had not restarted from");
  dropin_tell("this run writes %s again without having restarted from it, so the checkpoint with its version %d will be pinned; see `kedge list`",
              name, newest);
}

/* Whether the run has looked at the saved work, and has found no version that its names share. It does not ask for a name that it only writes. */
static bool begins_again(void) {
  char name[NAME_BYTES];
  int version;
  uint64_t token;
  if (run.restarted || !run.told_none) return false;
  for (size_t at = 0; saved_next_name(&at, name, &version, &token);)
    if (entries_find(&run.asked, name)) return true;
  return false;
}

/* A run may write whatever came after the version that it restarted from, even under a name that it never reads.
 * One that has forgotten to read a name looks the same, but gives up most of it. */
static bool follows_saved(const char *name, int version) {
  int newest, code = saved_find(name, &newest, NULL);
  if (code != KEDGE_OK) return code == KEDGE_NONE;
  /* A job that died in its first round writes that again. So does the loop in VeloC's manual, if it is offered version 0. */
  if ((!run.restarted && run.told_none && version >= newest) || begins_again()) return hold_saved(name, newest), true;
  if (version >= newest) return run.restarted;
  const struct entry *then = entries_find(&run.behind, name);
  if (!then || version < then->id) return false;
  if ((int64_t)newest - then->id > (int64_t)then->id - saved_first_version(name)) hold_saved(name, newest);
  return true;
}

const char *lineage_refusal(const char *name, int version) {
  static char cause[NAME_BYTES + 64];
  bool failed = *run.failed_name;
  if (run.behind_is_due) note_behind();
  const struct entry *last = find_continued(name);
  if (last && version < last->id && !dropin_may_replace()) {
    snprintf(cause, sizeof cause, "this run has gone back from version %d of %s to %d", last->id, name, version);
    return cause;
  }
  if (dropin_may_replace() || (!failed && (last || follows_saved(name, version)))) {
    *run.failed_name = 0;
    note_continued(name, version, false);
    return NULL;
  }
  snprintf(cause, sizeof cause, "this run %s from %s", failed ? "failed to restart" : "has not restarted", failed ? run.failed_name : name);
  return cause;
}
