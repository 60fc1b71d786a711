#include "lineage.h"

#include <stdio.h>
#include <string.h>
#include <sys/param.h>

#include "history.h"
#include "persistent.h"

static struct lineage {
  struct entries continued; /* names that the run has checkpointed, or with bytes of 1, has only restarted from */
  struct entries behind;    /* the others, with the version that each had at the point that it goes on from */
  struct entries hidden;    /* see note_hidden_rounds; empty once the run has saved a checkpoint */
  bool restarted, behind_is_due;
  bool may_begin;     /* it has asked for a name that has no version above 0 */
  bool held;          /* it has asked for a pin since that point */
  int64_t taken_over; /* 1 more than the version that `persistent` gave it for a name that Kedge does not have */
  char failed_name[NAME_BYTES];
  bool rejected; /* that failure was the program's verdict, or a restore's */
} run;

void lineage_close(void) {
  entries_clear(&run.continued);
  entries_clear(&run.behind);
  entries_clear(&run.hidden);
  run = (struct lineage){0};
}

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
  entries_clear(&run.hidden);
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

/* Release 0.3.0's labels name only the call. This finds the last call of a name that the round has not reached again. */
static int64_t ends_last_round(const char *name, const char *label, int64_t step) {
  char other[NAME_BYTES];
  int version;
  uint64_t token;
  for (size_t at = 0; saved_next_name(&at, other, &version, &token);)
    if (!strcmp(other, label) && strcmp(other, name) && version == step && !token) return step;
  return -1;
}

/* A name's first known version is the one that it had at the upgrade, so the last call of 0.3.0 carries it, whatever that call counts.
 * A job that began with this release has first versions too, but its first call carries nothing.
 * So have names that began after the upgrade. A call of another version therefore needs a name that still has the round as 0.3.0 wrote it. */
static int64_t precedes_upgrade(const char *name, const char *label, int64_t step) {
  char other[NAME_BYTES];
  int version, first = saved_first_version(name);
  uint64_t token;
  bool upgraded = saved_is_upgraded(), was_round = false, last_call = false;
  for (size_t at = 0; saved_next_name(&at, other, &version, &token);) {
    if (!strcmp(other, name)) continue;
    upgraded |= !token;
    was_round |= saved_first_version(other) == first && (!token || step == first);
    last_call |= saved_first_version(other) == step && !strcmp(other, label);
  }
  return upgraded && was_round && last_call ? first : -1;
}

static bool is_amid_later_round(int version) {
  kedge_info_t now;
  return dropin_probe(&now) == KEDGE_OK && now.step > version;
}

/* newest is the version that the job has now. */
static bool find_older(const char *name, int newest, int lowest, int highest, struct older *older) {
  struct wish wish = {name, .step_for = saved_version_in, .min_step = lowest, .max_step = highest, .min_left_step = (int64_t)newest + 1};
  if (!older_find(wish, older)) return false;
  /* That call carries the version if the names go in rounds. go_back checks it before the program gets any data. */
  wish.step_for = ends_last_round, wish.min_step = highest;
  if (!older->id && dropin_everywhere(newest > highest && is_amid_later_round(highest)) && !older_find(wish, older)) return false;
  wish.step_for = precedes_upgrade;
  if (!older->id && dropin_everywhere(newest > highest) && !older_find(wish, older)) return false;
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
  run.may_begin |= version < 0;
  if (version >= 0) run.taken_over = (int64_t)version + 1;
  return version;
}

/* A job that died in its first round after a takeover has a version of all its names only in `persistent`. */
static bool is_taken_over(const char *name, int version) {
  struct older older;
  bool any;
  return run.taken_over == (int64_t)version + 1 &&
         older_find((struct wish){name, .step_for = saved_version_in, .min_step = version, .max_step = version}, &older) && !older.id &&
         persistent_find(name, version, &any) == version;
}

int lineage_test(const char *name, int limit) {
  int newest, code = saved_find(name, &newest, NULL);
  struct older older;
  if (code == KEDGE_NONE) return find_persistent(name, limit);
  run.may_begin |= code == KEDGE_OK && newest == 0;
  if (code == KEDGE_OK && newest <= limit) return newest;
  if (code == KEDGE_OK && is_taken_over(name, limit)) return limit;
  if (code == KEDGE_OK && find_older(name, newest, 0, limit, &older)) return (int)older.step;
  note_not_found(name);
  return -1;
}

static bool go_to(const struct older *older) {
  saved_close();
  if (!older_go_back(older)) return false;
  persistent_review();
  return true;
}

static bool go_back(const char *name, int newest, int version, struct entries *regions) {
  struct older older;
  kedge_info_t before;
  if (!find_older(name, newest, version, version, &older) || dropin_probe(&before) != KEDGE_OK) return false;
  entries_clear(regions);
  int code = go_to(&older) ? saved_find(name, &newest, regions) : KEDGE_ESYSTEM;
  if (code == KEDGE_OK && newest == version) return true;
  if (code != KEDGE_OK && code != KEDGE_NONE) return false;
  dropin_tell("that checkpoint does not have version %d of %s, so the job returns to where it was", version, name);
  go_to(&(struct older){.id = before.id});
  return false;
}

enum origin lineage_select(const char *name, int version, struct entries *regions) {
  int newest, code = saved_find(name, &newest, regions);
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
  if (code == KEDGE_OK && (newest == version || go_back(name, newest, version, regions))) return KEDGE;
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

/* A run may write whatever came after the version that it restarted from, even under a name that it never reads.
 * One that has forgotten to read a name looks the same, but gives up most of it. */
static bool follows_saved(const char *name, int version) {
  int newest, code = saved_find(name, &newest, NULL);
  if (code != KEDGE_OK) return code == KEDGE_NONE;
  /* A job that died in its first round writes that again. So does the loop in VeloC's manual, if it is offered version 0. */
  if (!run.restarted && run.may_begin && version >= newest) hold_saved(name, newest);
  if (version >= newest) return run.restarted || run.may_begin;
  const struct entry *then = entries_find(&run.behind, name);
  if (!then || version < then->id) return false;
  if ((int64_t)newest - then->id > (int64_t)then->id - saved_first_version(name)) hold_saved(name, newest);
  return true;
}

/* The catalog takes a checkpoint of 0.3.0 for a round of its own step. This notes the names that have an earlier round in it instead. */
static void note_hidden_rounds(void) {
  struct entry round = {0};
  char other[NAME_BYTES];
  int has;
  uint64_t token;
  entries_clear(&run.hidden);
  for (size_t at = 0; saved_next_name(&at, other, &has, &token);)
    if (token) return;
  for (size_t index = 0; saved_next_name(&index, round.name, &round.id, &token);) {
    int names = 0;
    for (size_t at = 0; saved_next_name(&at, other, &has, &token);) names += has == round.id;
    if (names >= 2 && round.id < saved_step()) entries_add(&run.hidden, round);
  }
}

/* Only the next label that is saved can show such a round, and a call of one of the round's names does not. */
void lineage_hold_hidden_round(const char *name, int version) {
  const struct entry *round = entries_find(&run.hidden, name);
  if (!round || round->id >= version) return;
  kedge_hold(dropin.kedge, "the last round from before the upgrade");
  dropin_tell("the last checkpoint from before the upgrade will be pinned, since it has version %d of %s and another name; "
              "use `kedge unpin` once they share a later one",
              round->id, name);
}

const char *lineage_refusal(const char *name, int version) {
  static char cause[NAME_BYTES + 64];
  bool failed = *run.failed_name;
  if (run.behind_is_due) note_hidden_rounds(), note_behind();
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
