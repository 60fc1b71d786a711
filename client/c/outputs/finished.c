/* Keeps the marks of the outputs that a rank has withdrawn, in a region of each later checkpoint. So a resumed run knows what an unbroken one does.
 *
 * Such a file is the user's again, to move or to change. A restore only undoes what Kedge itself has done to it since. */
#include "private.h"

#include "../history.h"
#include "aside.h"

/* A list is a series of these: see internal/format/bundle-format.md. The first has a hash of the store's name for its sum and of its inode for its events,
 * the course for its inode and the checkpoint call's number for its chain, and names the directory in which the rank opened Kedge. */
struct finish {
  struct mark mark;
  uint64_t note; /* the first's is the job's site. Another's is one of the values below. */
  char name[];   /* absolute, and padded to a whole word */
};

/* Whose a finished file is. A store that has been carried elsewhere looks like a copy of the job, so only the user can tell. */
enum { OWN_FILE, DOUBTED_FILE, OTHERS_FILE };

static uint64_t answer_doubt(uint64_t note) {
  const char *answer = note == DOUBTED_FILE ? kdg_env("KEDGE_OUTPUTS") : NULL;
  return !answer ? note : !strcmp(answer, "own") ? OWN_FILE : !strcmp(answer, "others") ? OTHERS_FILE : note;
}

static uint64_t finish_bytes(const char *name) { return kdg_up(sizeof(struct finish) + strlen(name) + 1, sizeof(uint64_t)); }

/* Gives the first for NULL, and NULL at the end of the list. */
static struct finish *next_finish(const struct finishes *list, const struct finish *f) {
  uint64_t at = f ? (uint64_t)((const char *)f - list->bytes) + finish_bytes(f->name) : 0, name_at = at + sizeof *f;
  return name_at < list->size && memchr(list->bytes + name_at, 0, list->size - name_at) ? (struct finish *)(list->bytes + at) : NULL;
}

#define FOR_FINISHES(f, list) for (struct finish *f = next_finish(list, NULL); f && (f = next_finish(list, f));)

struct mark *kdg_finished_mark(const struct finishes *list, const char *name) {
  FOR_FINISHES(f, list)
    if (!strcmp(f->name, name)) return &f->mark;
  return NULL;
}

static bool append_finish(struct finishes *list, const char *name, struct mark mark, uint64_t note) {
  char *bytes = realloc(list->bytes, list->size + finish_bytes(name));
  if (!bytes) return false;
  struct finish *f = memset(bytes + list->size, 0, finish_bytes(name));
  f->mark = mark, f->note = note, strcpy(f->name, name);
  list->bytes = bytes, list->size += finish_bytes(name);
  return true;
}

/* Of the store's directory, whatever its name; 0 unless `kedge run` has told. */
static int64_t hash_of_store_inode(void) {
  const char *inode = kdg_env("KEDGE_OUTPUT_STORE");
  return inode ? (int64_t)(kdg_hash(0, inode) >> 1 | 1) : 0;
}

static bool begin_finishes(const kedge_t *k, struct finishes *list) {
  *list = (struct finishes){0};
  return append_finish(list, k->outputs->directory, (struct mark){.bytes = NO_OUTPUT, .sum = kdg_hash(0, kedge_store_name(k)), .events = hash_of_store_inode()}, kdg_job_site());
}

enum { LIST_NAME_BYTES = 48 };

static const char *name_own_list(const kedge_t *k, char name[LIST_NAME_BYTES]) { return snprintf(name, LIST_NAME_BYTES, FINISHED_PREFIX "%d", k->rank), name; }

static int protect_finishes(kedge_t *k, struct finishes list) {
  char name[LIST_NAME_BYTES];
  return list.size ? kdg_protect_mark(k, name_own_list(k, name), NULL, (struct mark *)list.bytes, list.size) : KEDGE_OK;
}

/* A snapshot may still be reading the old list, so each change makes a new one. */
static int replace_finishes(kedge_t *k, struct finishes list, bool whole) {
  if (!whole) return free(list.bytes), kdg_fail_errno(k, "remember the finished outputs");
  int code = protect_finishes(k, list);
  free(k->outputs->finished.bytes);
  k->outputs->finished = list;
  return code;
}

int kdg_note_finish(kedge_t *k, const char *name, const struct mark *mark) {
  if (!mark && !kdg_finished_mark(&k->outputs->finished, name)) return KEDGE_OK;
  struct finishes list;
  bool whole = begin_finishes(k, &list);
  FOR_FINISHES(f, &k->outputs->finished) whole = whole && (!strcmp(f->name, name) || append_finish(&list, f->name, f->mark, f->note));
  whole = whole && (!mark || append_finish(&list, name, *mark, OWN_FILE));
  return replace_finishes(k, list, whole);
}

void kdg_date_finishes(kedge_t *k) {
  struct finish *origin = next_finish(&k->outputs->finished, NULL);
  if (origin) origin->mark.inode = kdg_stint_of(k).course, origin->mark.chain = kdg_stint_of(k).calls;
}

static bool is_own_share(const kedge_t *k, const struct item *list) { return atoi(list->name + strlen(FINISHED_PREFIX)) % k->size == k->rank; }

/* On fewer ranks, each also takes the lists of some that have gone. On any other number, one that names an output with no mark reads them all. */
int kdg_protect_saved_finishes(kedge_t *k) {
  char name[LIST_NAME_BYTES];
  int code = kdg_find(kdg_regions(k), name_own_list(k, name)) ? kdg_unprotect(k, name) : KEDGE_OK;
  bool seeking = false;
  FOR_OUTPUTS(o, k) seeking |= kdg_saved(k)->ranks && !kdg_find(&kdg_saved(k)->items, o_item->name);
  FOR_ITEMS(saved, &kdg_saved(k)->items) {
    if (code || !kdg_is_finished_list(saved) || !(seeking || is_own_share(k, saved))) continue;
    struct item *list = kdg_add(&k->outputs->saved_finishes, saved->name);
    if (!list || !(list->text = calloc(1, saved->bytes))) return kdg_fail_errno(k, "list the finished outputs");
    code = kdg_protect_mark(k, saved->name, NULL, (struct mark *)list->text, list->bytes = saved->bytes);
  }
  return code;
}

static void unprotect_saved_finishes(kedge_t *k) {
  char error[sizeof k->error];
  strcpy(error, k->error);
  FOR_ITEMS(list, &k->outputs->saved_finishes) kdg_unprotect(k, list->name);
  kdg_free_items(&k->outputs->saved_finishes);
  strcpy(k->error, error);
}

static bool has_stayed(const kedge_t *k, const struct finish *origin) {
  bool same_store = origin->mark.sum == kdg_hash(0, kedge_store_name(k)) || (origin->mark.events && origin->mark.events == hash_of_store_inode());
  return (!strcmp(origin->name, k->outputs->directory) && same_store) || (origin->note && origin->note == kdg_job_site());
}

static bool has_version(const char *name) {
  char why[KEDGE_ERROR_BYTES];
  struct run_file *b = NULL;
  bool found = !kdg_new_run_file(name, "", NO_RANK, &b, why) && (!access(b->place, F_OK) || !access(b->aside, F_OK));
  free(b);
  return found;
}

/* Takes a rank's former directory, which has no links and may have gone, out of a name that only passes through it. */
static void bypass_directory(char *name, const char *directory) {
  if (strncmp(name, directory, strlen(directory))) return;
  for (char *end = name + strlen(directory), *parent; end > name && !strncmp(end, "/../", 4); end = parent)
    memmove(parent = memrchr(name, '/', (size_t)(end - name)), end + 3, strlen(end + 3) + 1);
}

/* If the job has been moved or copied, what lay below the rank's directory has come along.
 * A mark is left out if another rank had gone on from it by the checkpoint, since that one holds the later mark. */
static bool merge_finishes(const kedge_t *k, const struct item *saved, struct finishes *all) {
  char name[LIST_NAME_BYTES], moved[2 * RUN_FILE_PATH_BYTES];
  const struct finishes list = {saved->text, saved->bytes};
  const struct finish *origin = next_finish(&list, NULL);
  bool whole = true;
  uint64_t merged = all->size;
  FOR_FINISHES(f, &list) {
    size_t above = strlen(origin->name);
    bool here = !strcmp(origin->name, k->outputs->directory), stayed = has_stayed(k, origin);
    bool came = !stayed && !here && above && !strcmp(saved->name, name_own_list(k, name)) && !strncmp(f->name, origin->name, above) && f->name[above] == '/';
    snprintf(moved, sizeof moved, "%s%s", came ? k->outputs->directory : "", f->name + (came ? above : 0));
    if (stayed && !here) bypass_directory(moved, origin->name);
    int taken = kdg_was_taken(moved, f->mark, origin->mark.inode, origin->mark.chain);
    if (taken < 0) return false;
    if (taken) continue;
    struct mark *known = kdg_finished_mark(&(struct finishes){all->bytes, merged}, moved); /* from another rank that has added to it */
    if (known && (known->bytes < f->mark.bytes || known->held & HELD_BY_OTHERS)) *known = f->mark;
    whole = whole && (known || append_finish(all, moved, f->mark, answer_doubt(f->note || stayed || came ? f->note : DOUBTED_FILE)));
    if (came && !has_version(moved) && has_version(f->name)) /* perhaps only the rank has moved */
      whole = whole && append_finish(all, f->name, f->mark, answer_doubt(DOUBTED_FILE));
  }
  return whole;
}

static bool merge_saved_finishes(const kedge_t *k, struct finishes *all) {
  *all = (struct finishes){0};
  bool whole = true;
  FOR_ITEMS(saved, &k->outputs->saved_finishes)
    if (is_own_share(k, saved)) whole = whole && (all->size || begin_finishes(k, all)) && merge_finishes(k, saved, all);
  return whole;
}

/* Lost work has named it again, or a restore has cut it. */
static bool is_disturbed(const struct run_file *b, struct mark mark, struct finding again) {
  char run[RUN_DIGITS + 1], why[KEDGE_ERROR_BYTES];
  struct stat info;
  struct mark now = {0};
  const char *latest = lstat(b->aside, &info) ? b->place : b->aside;
  int fd = -1;
  bool open = !kdg_open_output(latest, &fd, &info, why) && fd >= 0 && !kdg_mark_file(b->name, fd, 0, &now, why);
  bool cut = open && now.events && now.events != mark.events && (info.st_size != mark.bytes || !kdg_begins_with_mark(b->name, fd, mark));
  kdg_close(&fd);
  return cut || (again.listed && open && info.st_size != mark.bytes) || kdg_linked_run(b, latest, run);
}

/* The lines tell a later restore that any other rank's mark is no longer the latest, and that lost work may follow it. If they fail, so does the copy that follows. */
static void take_mark(const kedge_t *k, struct output *o, struct mark mark) {
  o->mark = mark;
  if (k->size > 1) kdg_list_taking(o->run_file->name, mark, kdg_stint_of(k).course + 1, kdg_stint_of(k).calls);
  if (!kdg_listed_finding(o->run_file->name, mark).listed) kdg_list_finding(o->run_file->name, mark, (struct finding){.found = true});
}

/* One that the rank has named before this restore needs no guardian. */
static bool hand_to_own_output(kedge_t *k, const struct run_file *b, struct mark mark) {
  bool own = false;
  FOR_OUTPUTS(o, k) {
    if (strcmp(o->run_file->place, b->place)) continue;
    if (own = true, o->mark.bytes == NO_OUTPUT) take_mark(k, o, mark);
  }
  return own;
}

/* Another rank's directory may have become anything in a job that has moved, so there the rows decide. */
static bool is_finish_of(const struct finish *f, bool moved, const struct run_file *b) {
  char why[KEDGE_ERROR_BYTES];
  struct mark now;
  if (!strcmp(f->name, b->name)) return true;
  return moved && !strcmp(basename(f->name), basename(b->name)) && !kdg_mark_output(access(b->aside, F_OK) ? b->place : b->aside, f->mark.bytes, &now, why) && now.sum == f->mark.sum;
}

static void take_others_mark(const kedge_t *k, struct output *o) {
  FOR_ITEMS(saved, &k->outputs->saved_finishes) {
    const struct finishes list = {saved->text, saved->bytes};
    bool moved = next_finish(&list, NULL) && !has_stayed(k, next_finish(&list, NULL));
    FOR_FINISHES(f, &list)
      if (f->mark.bytes > o->mark.bytes && is_finish_of(f, moved || f->note, o->run_file)) take_mark(k, o, f->mark);
  }
}

/* Whether some rank has named it before this restore. Another may have finished it again already. */
static bool is_taken(const kedge_t *k, const struct finish *f) {
  char why[KEDGE_ERROR_BYTES];
  struct run_file *b = NULL;
  bool taken = kdg_saved(k)->ranks && f->mark.held & HELD_ALONE && !kdg_new_run_file(f->name, k->run, NO_RANK, &b, why) &&
               (!access(b->file, F_OK) || kdg_last_turn(b).course == kdg_stint_of(k).course + 1);
  free(b);
  FOR_OUTPUTS(o, k) taken |= !strcmp(o->run_file->name, f->name);
  return taken;
}

static void leave_mark_on_file(const struct run_file *b, uint64_t course, struct mark mark) {
  char why[KEDGE_ERROR_BYTES];
  struct mark now;
  const char *names[] = {b->aside, b->place};
  for (size_t i = 0; i < sizeof names / sizeof *names; i++)
    if (!kdg_mark_output(names[i], mark.bytes, &now, why) && now.sum == mark.sum) kdg_stamp_kept(names[i], course, mark);
}

/* Takes b. The stamps come before the verdict, so that no other rank can name the output first. */
static int guard_finish(kedge_t *k, struct run_file *b, struct mark mark) {
  char file[RUN_FILE_PATH_BYTES];
  uint64_t course = kdg_stint_of(k).course + 1;
  struct finding again = kdg_listed_finding(b->name, mark);
  kdg_raise_stamp(b->aside, kdg_stamp_of(k)), kdg_raise_stamp(b->place, kdg_stamp_of(k));
  if (again.listed && !again.found) return free(b), KEDGE_OK;
  leave_mark_on_file(b, course, mark);
  if (!is_disturbed(b, mark, again)) {
    int code = access(b->aside, F_OK) ? KEDGE_OK : kdg_post_guard(k, b); /* it is yet to be put back */
    return free(b), code;
  }
  kdg_run_file(b, b->run, file);
  int code = kdg_add_ward(k, b, mark);
  kdg_stamp_kept(file, course, mark);
  return code;
}

static int check_no_doubt(kedge_t *k, const struct run_file *b, const struct finish *f) {
  struct finding again = kdg_listed_finding(b->name, f->mark);
  bool begun_anew = again.listed && !again.found;
  if (f->note != DOUBTED_FILE || begun_anew || !is_disturbed(b, f->mark, again)) return KEDGE_OK;
  return kdg_fail(k, KEDGE_EMISMATCH, "the job has been moved or copied, and its finished output \"%s\" has changed since the checkpoint. If that file is "
                  "this job's, give `kedge run --outputs own` once, to have it cut back. If it is another job's, give `--outputs others`. "
                  "Without `kedge run`, set KEDGE_OUTPUTS to that word", b->name);
}

int kdg_guard_finishes(kedge_t *k) {
  char why[KEDGE_ERROR_BYTES];
  struct finishes all;
  int code = merge_saved_finishes(k, &all) ? KEDGE_OK : kdg_fail_errno(k, "list the finished outputs");
  FOR_FINISHES(f, &all) {
    struct run_file *b = NULL;
    bool found = !code && !(f->mark.held & HELD_BY_OTHERS) && !kdg_new_run_file(f->name, k->run, NO_RANK, &b, why);
    bool unnamed = found && !hand_to_own_output(k, b, f->mark);
    if (unnamed) code = check_no_doubt(k, b, f);
    if (unnamed && f->note) f->mark.held |= UNGUARDED, leave_mark_on_file(b, kdg_stint_of(k).course + 1, f->mark);
    if (unnamed && !f->note) code = guard_finish(k, b, f->mark);
    else free(b);
  }
  free(all.bytes);
  FOR_OUTPUTS(o, k)
    if (o->mark.bytes == NO_OUTPUT) take_others_mark(k, o);
  return code;
}

/* `kedge run` hides an output until it has seen a checkpoint without it. The marks take in the cuts so far, which no later restore need undo. */
int kdg_adopt_finishes(kedge_t *k, bool undone) {
  char why[KEDGE_ERROR_BYTES];
  struct finishes saved, all = {0};
  bool whole = merge_saved_finishes(k, &saved) && (!saved.size || begin_finishes(k, &all));
  FOR_FINISHES(f, &saved) whole = whole && ((undone && is_taken(k, f)) || append_finish(&all, f->name, f->mark, f->note));
  free(saved.bytes);
  FOR_FINISHES(f, &all) {
    struct mark now;
    if (f->note) f->mark.held |= UNGUARDED;
    if (!undone || f->note) continue;
    if (!kdg_put_back_finished(f->name, k->run, why)) whole &= kdg_enrol_output(k, f->name, false);
    if (!kdg_mark_output(f->name, f->mark.bytes, &now, why) && now.sum == f->mark.sum) f->mark.events = now.events;
  }
  unprotect_saved_finishes(k);
  return replace_finishes(k, all, whole);
}

void kdg_discard_finishes(kedge_t *k) {
  unprotect_saved_finishes(k);
  protect_finishes(k, k->outputs->finished); /* a failure stops the next checkpoint */
}
