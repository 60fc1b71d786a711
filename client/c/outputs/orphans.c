/* Cuts back the outputs that no rank names, when a job resumes on fewer ranks.
 *
 * Each saved output has one rank as its guardian. That rank joins the run's file before the verdict, so that its owner, if it has one,
 * cannot finish unseen. After the verdict, an output that has no keeper has no owner. */
#include "private.h"

#include <inttypes.h>

/* An item's text. The item is named as the output's region, and `placed` says that the region was still to be restored. */
struct ward {
  struct mark mark;
  struct run_file *run_file; /* NULL if no file was found */
  bool orphaned;       /* it was live at the checkpoint, and no rank has been seen to own it */
  bool doubtful;       /* that file may be another job's, or this job's may lie elsewhere */
};

static struct ward *ward(const struct item *item) { return (struct ward *)item->text; }

enum { MOST_DIRECTORY_BYTES = 1024 };

/* Adds the directory from which an output was named, with its last slash. Any byte but a printable one of ASCII is written as %XX. */
static void describe_directory(char *end, const char *name, const char *absolute) {
  size_t bytes = strlen(absolute) - strlen(name);
  if (*name == '/' || bytes > MOST_DIRECTORY_BYTES || strcmp(absolute + bytes, name) || absolute[bytes - 1] != '/') return;
  end = stpcpy(end, "directory=");
  for (const unsigned char *c = (const unsigned char *)absolute; bytes--; c++) end += sprintf(end, *c < ' ' || *c > '~' || *c == '%' ? "%%%02X" : "%c", *c);
  strcpy(end, "\n");
}

static bool saved_directory(const kedge_t *k, const char *name, char directory[MOST_DIRECTORY_BYTES + 1]) {
  const struct item *saved = kdg_find(&kdg_saved(k)->items, name);
  struct value v = kdg_value(saved ? saved->text : NULL, "directory=");
  int bytes = 0;
  for (int at = 0; at < v.bytes && bytes < MOST_DIRECTORY_BYTES; at++) {
    unsigned char c = (unsigned char)v.text[at];
    if (c == '%' && sscanf(v.text + at + 1, "%2hhx", &c) == 1) at += 2;
    directory[bytes++] = (char)c;
  }
  directory[bytes] = 0;
  return *directory == '/';
}

/* A copy of a job has another store or another directory. This is 0 without `kedge run`, which knows both. */
uint64_t kdg_job_site(void) {
  const char *roll = kdg_env("KEDGE_OUTPUT_ROLL"), *directory = kdg_env("KEDGE_OUTPUT_DIR");
  return roll && directory ? kdg_hash(kdg_hash(0, roll), directory) | 1 : 0;
}

static bool was_saved_here(const kedge_t *k, const char *name) {
  struct value site = kdg_value(kdg_find(&kdg_saved(k)->items, name)->text, "site=");
  return site.bytes && strtoull(site.text, NULL, 16) == kdg_job_site();
}

/* Release 0.2.0 saved a mark's first word, and 0.3.0 its first three. */
int kdg_protect_mark(kedge_t *k, const char *name, const struct run_file *b, struct mark *mark, uint64_t bytes) {
  int64_t words = (int64_t)(bytes / sizeof(int64_t));
  int code = kedge_protect_same(k, name, mark, "i8", words > 1, &words, KEDGE_ORDER_C);
  char description[MAX_DESCRIPTION];
  if (!code) snprintf(description, sizeof description, "%soutput=1\n", kdg_find(kdg_regions(k), name)->text);
  if (!code && b && kdg_job_site()) sprintf(description + strlen(description), "site=%016" PRIx64 "\n", kdg_job_site());
  if (!code && b) describe_directory(description + strlen(description), name, b->name);
  return code ? code : kedge_describe(k, name, description);
}

static bool is_same_name(const char *directory, const char *name, const char *own) {
  char path[PATH_MAX + MAX_NAME + 2], beside[RUN_FILE_PATH_BYTES];
  struct stat theirs, ours;
  snprintf(path, sizeof path, "%s/%s", *name == '/' ? "" : directory, name), snprintf(beside, sizeof beside, "%s", own);
  char *base = strrchr(path, '/') + 1, *own_base = strrchr(beside, '/') + 1;
  if (strcmp(base, own_base)) return false;
  *base = *own_base = 0;
  return !stat(path, &theirs) && !stat(beside, &ours) && theirs.st_dev == ours.st_dev && theirs.st_ino == ours.st_ino;
}

/* In a job that has been moved or copied, what lay below the rank's directory has come along. */
static bool is_saved_name_of(const kedge_t *k, const char *saved, const struct run_file *b) {
  char directory[MOST_DIRECTORY_BYTES + 1];
  const char *here = b->fed ? kdg_env("KEDGE_OUTPUT_DIR") : k->outputs->directory;
  bool stayed = was_saved_here(k, saved);
  const char *from = stayed && saved_directory(k, saved, directory) ? directory : here;
  if (is_same_name(from, saved, b->name) || is_same_name(from, saved, b->place)) return true;
  if (stayed || *saved != '/' || strncmp(b->name, here, strlen(here))) return false;
  const char *below = b->name + strlen(here);
  return *below == '/' && strlen(saved) > strlen(below) && !strcmp(saved + strlen(saved) - strlen(below), below);
}

int kdg_check_not_respelled(kedge_t *k, const char *name, const struct run_file *b) {
  char spare[RUN_FILE_PATH_BYTES];
  if (access(b->aside, F_OK) && (b->fed || access(b->place, F_OK)) && access(kdg_name_left_spare(b, spare), F_OK)) return KEDGE_OK;
  FOR_ITEMS(saved, &kdg_saved(k)->items) {
    if (!kdg_value(saved->text, "output=").bytes || kdg_is_finished_list(saved) || kdg_find(&k->outputs->list, saved->name) || !is_saved_name_of(k, saved->name, b)) continue;
    return kdg_fail(k, KEDGE_EMISMATCH, "the checkpoint has the output \"%s\" under the name \"%s\"; spell it that way, or move it and its .kedge-spare away to begin a new one", name, saved->name);
  }
  return KEDGE_OK;
}

static bool is_guardian(const kedge_t *k, const struct item *saved) {
  return kdg_saved(k)->ranks > (uint64_t)k->size && (saved - kdg_saved(k)->items.at) % k->size == k->rank && kdg_value(saved->text, "output=").bytes &&
         !kdg_is_finished_list(saved) && !kdg_find(kdg_regions(k), saved->name);
}

int kdg_protect_wards(kedge_t *k) {
  int code = KEDGE_OK;
  kdg_dismiss_wards(k); /* of a restore that failed */
  for (const struct item *saved = kdg_saved(k)->items.at; !code && saved < kdg_saved(k)->items.at + kdg_saved(k)->items.count; saved++) {
    if (!is_guardian(k, saved) || saved->bytes > sizeof(struct mark)) continue;
    struct item *item = kdg_add(&k->outputs->wards, saved->name);
    if (!item || !(item->text = calloc(1, sizeof(struct ward)))) return kdg_remove(&k->outputs->wards, saved->name), kdg_fail_errno(k, "list the saved outputs");
    item->placed = kdg_is_unfilled(k, saved->name), ward(item)->orphaned = true;
    code = kdg_protect_mark(k, saved->name, NULL, &ward(item)->mark, saved->bytes);
  }
  return code;
}

void kdg_unprotect_wards(kedge_t *k) {
  FOR_ITEMS(item, &k->outputs->wards) {
    const struct item *region = kdg_find(kdg_regions(k), item->name);
    if (!region || region->address != (uintptr_t)item->text) continue;
    kdg_unprotect(k, item->name);
    if (item->placed) kdg_unfill(k, item->name);
  }
}

/* Changes the guardian's directory to the ward's. The saved path will not do, since this job may be a copy of the one that lies there.
 * So the guardian goes by an output of its own, to see what has become of the directory that the two had in common. Returns whether it could. */
static bool find_wards_directory(const kedge_t *k, const char *name, char directory[PATH_MAX]) {
  char wards[MOST_DIRECTORY_BYTES + 1], own[MOST_DIRECTORY_BYTES + MAX_NAME + 1];
  if (!saved_directory(k, name, wards)) return false;
  FOR_ITEMS(output, &k->outputs->list) {
    const struct run_file *b = kdg_run_file_of(k, output);
    if (!b || !saved_directory(k, output->name, own)) continue;
    size_t common = 0;
    for (size_t i = 0; own[i] && own[i] == wards[i]; i++)
      if (own[i] == '/') common = i;
    const char *below = strcat(own, output->name) + common;
    int above = (int)strlen(b->name) - (int)strlen(below);
    if (above < 0 || strcmp(b->name + above, below)) continue;
    snprintf(directory, PATH_MAX, "%.*s%s", above, b->name, wards + common);
    return true;
  }
  return false;
}

/* Leaves *run file NULL if the output has left no trace there. It makes no directory. */
static int look_in(const kedge_t *k, const char *directory, const char *name, struct run_file **run_file, char *why) {
  char absolute[PATH_MAX + MAX_NAME + 2];
  struct stat info;
  bool found = false;
  snprintf(absolute, sizeof absolute, "%s%s", directory, name);
  int code = kdg_new_run_file(absolute, k->run, NO_RANK, run_file, why);
  if (code) return errno == ENOENT ? KEDGE_OK : code;
  const char *traces[] = {(*run_file)->home, (*run_file)->aside, (*run_file)->place};
  for (size_t i = 0; !found && i < sizeof traces / sizeof *traces; i++)
    if (!kdg_look_surely(traces[i], &found, &info)) return kdg_output_error(why, "look for", absolute);
  if (!found) free(*run_file), *run_file = NULL;
  return KEDGE_OK;
}

/* A program that makes its absolute names from its working directory has others in a copy of the job. */
static bool keeps_absolute_name(const kedge_t *k) {
  FOR_ITEMS(output, &k->outputs->list)
    if (*output->name == '/' && kdg_find(&kdg_saved(k)->items, output->name)) return true;
  return false;
}

static int find_ward(const kedge_t *k, const char *name, struct ward *w, char *why) {
  char here[PATH_MAX], moved[PATH_MAX], saved[MOST_DIRECTORY_BYTES + 1];
  if (*name == '/') {
    w->doubtful = !was_saved_here(k, name) && !keeps_absolute_name(k);
    return look_in(k, "", name, &w->run_file, why);
  }
  if (!getcwd(here, sizeof here - 1)) return kdg_output_error(why, "find the directory of", name);
  bool traced = find_wards_directory(k, name, moved);
  int code = traced ? look_in(k, moved, name, &w->run_file, why) : KEDGE_OK;
  if (!code && !w->run_file) code = look_in(k, strcat(here, "/"), name, &w->run_file, why);
  if (code || w->run_file) return code;
  bool known = saved_directory(k, name, saved);
  if (known) code = look_in(k, saved, name, &w->run_file, why);
  bool away = !w->run_file && (traced || !strcmp(saved, here));
  w->doubtful = !away && !(known && was_saved_here(k, name));
  return code;
}

static int join_ward(const kedge_t *k, const char *name, struct ward *w, char *why) {
  int code = find_ward(k, name, w, why);
  if (code || !w->run_file) return code;
  w->run_file->rank = k->rank;
  return kdg_join_run_file(w->run_file, why);
}

int kdg_join_wards(kedge_t *k) {
  char why[KEDGE_ERROR_BYTES];
  FOR_ITEMS(item, &k->outputs->wards) {
    int code = join_ward(k, item->name, ward(item), why);
    if (code) return kdg_fail(k, code, "%s", why);
    if (!ward(item)->run_file) continue;
    ward(item)->run_file->stamp = kdg_stamp_of(k);
    if ((code = kdg_post_guard(k, ward(item)->run_file))) return code;
  }
  return KEDGE_OK;
}

int kdg_add_ward(kedge_t *k, struct run_file *b, struct mark mark) {
  char why[KEDGE_ERROR_BYTES];
  FOR_ITEMS(item, &k->outputs->wards)
    if (ward(item)->run_file && !strcmp(ward(item)->run_file->place, b->place)) return free(b), KEDGE_OK;
  struct item *item = kdg_add(&k->outputs->wards, b->file);
  if (!item || !(item->text = malloc(sizeof(struct ward)))) return kdg_remove(&k->outputs->wards, b->file), free(b), kdg_fail_errno(k, "list the finished outputs");
  *ward(item) = (struct ward){.mark = mark, .run_file = b};
  b->rank = k->rank, b->stamp = kdg_stamp_of(k);
  int code = kdg_join_run_file(b, why);
  return code ? kdg_fail(k, code, "%s", why) : kdg_post_guard(k, b);
}

/* A keeper that leaves renames the first entry to the second. If the owner has left, it falls to this rank to rename the file into place. */
static int leave_if_owned(struct ward *w, char *why) {
  char path[RUN_FILE_PATH_BYTES];
  struct run_file *b = w->run_file;
  struct stat info;
  bool owned;
  if (!kdg_look_surely(kdg_run_entry(b, b->run, ".keeper", path), &owned, &info) || (!owned && !kdg_look_surely(kdg_run_entry(b, b->run, ".left", path), &owned, &info)))
    return kdg_output_error(why, "look for the rank of", b->name);
  return owned ? (b->t.settled = true, w->orphaned = false, kdg_leave_run_file(b, why)) : KEDGE_OK;
}

static int fill_ward(struct ward *w, char *why) { return kdg_fill_run_file(w->run_file, w->mark, why); }

static int finish_ward(struct ward *w, char *why) {
  int code = kdg_take_over(w->run_file, why);
  return code ? code : kdg_leave_run_file(w->run_file, why);
}

/* Sets *any if some ward is still joined. */
static int for_wards(kedge_t *k, int (*step)(struct ward *, char *), bool *any) {
  char why[KEDGE_ERROR_BYTES];
  FOR_ITEMS(item, &k->outputs->wards) {
    struct ward *w = ward(item);
    int code = w->run_file && w->run_file->t.joined ? step(w, why) : KEDGE_OK;
    if (code) return kdg_fail(k, code, "%s", why);
    *any |= w->run_file && w->run_file->t.joined;
  }
  return KEDGE_OK;
}

/* For the wards that no rank has been seen to own. */
static int check_not_doubtful(kedge_t *k) {
  FOR_ITEMS(item, &k->outputs->wards) {
    const struct ward *w = ward(item);
    if (w->doubtful && (!w->run_file || w->run_file->t.joined))
      return kdg_fail(k, KEDGE_EMISMATCH, "rank %d cannot tell which file is this job's output \"%s\", and so cannot cut it back; save once on %" PRIu64 " ranks first%s",
                      k->rank, item->name, kdg_saved(k)->ranks, *item->name == '/' ? "" : ", or move it to that name in this rank's working directory");
  }
  return KEDGE_OK;
}

int kdg_cut_orphans(kedge_t *k) {
  bool any = false;
  int code = for_wards(k, leave_if_owned, &any);
  if (!code) code = check_not_doubtful(k);
  if (!code) code = for_wards(k, fill_ward, &any);
  for (const struct item *item = k->outputs->wards.at; !code && item < k->outputs->wards.at + k->outputs->wards.count; item++)
    if (ward(item)->run_file) code = kdg_check_not_outranked(k, ward(item)->run_file);
  if (code || !any) return code;
  if (!kdg_await_vouch(k, BY_LEADER, k->required_timeout))
    return kdg_fail(k, KEDGE_ETIMEOUT, "the leader did not let rank %d cut back the outputs of the ranks that have gone; run the job again", k->rank);
  return for_wards(k, finish_ward, &any);
}

/* So that a rank which comes back can go on with its own. */
int kdg_finish_orphans(kedge_t *k) {
  char why[KEDGE_ERROR_BYTES];
  int code = KEDGE_OK;
  FOR_ITEMS(item, &k->outputs->wards) {
    struct ward *w = ward(item);
    struct mark now;
    if (code || !w->orphaned || !w->run_file || w->mark.bytes <= 0 || kdg_mark_output(w->run_file->name, w->mark.bytes, &now, why) || !now.sum) continue;
    w->mark.sum = now.sum, w->mark.events = now.events, w->mark.held |= HELD_ALONE;
    kdg_stamp_kept(w->run_file->place, kdg_stint_of(k).course + 1, w->mark);
    code = kdg_note_finish(k, w->run_file->name, &w->mark);
  }
  return code;
}

void kdg_dismiss_wards(kedge_t *k) {
  char why[KEDGE_ERROR_BYTES];
  FOR_ITEMS(item, &k->outputs->wards) {
    if (ward(item)->run_file) kdg_leave_run_file(ward(item)->run_file, why);
    free(ward(item)->run_file);
  }
  kdg_free_items(&k->outputs->wards);
  kdg_lift_guards(k);
}
