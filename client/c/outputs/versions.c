/* An output's versions are all the files that may have its saved rows: what its two names lead to, each earlier run's file, and the spares.
 *
 * A restore tries each against the mark, and fails if none has it. A missing file proves nothing, so the output begins anew only if the user
 * has made NAME.kedge-anew. No version loses its name until the run's file or a cut has all its bytes. */
#include "run_file.h"

enum version_kind { NO_MORE_VERSIONS, RUNS_FILE, SPARE_FILE, NAMED_FILE };

/* The output's own name comes last, and the left spare after the runs', since a run that is closing moves its files there. */
static enum version_kind name_version(const struct run_file *b, size_t index, char buffer[RUN_FILE_PATH_BYTES], const char **path) {
  size_t runs = b->t.earlier.count;
  if (index < runs) return *path = kdg_run_file(b, b->t.earlier.at[index].name, buffer), RUNS_FILE;
  if (index < 2 * runs) return *path = kdg_run_entry(b, b->t.earlier.at[index - runs].name, ".spare", buffer), SPARE_FILE;
  if (index == 2 * runs) return *path = kdg_name_left_spare(b, buffer), SPARE_FILE;
  if (index == 2 * runs + 1) return *path = b->aside, NAMED_FILE;
  return *path = b->place, index == 2 * runs + 2 && !b->fed ? NAMED_FILE : NO_MORE_VERSIONS;
}

struct version {
  int fd; /* -1 if there is no such file */
  struct stat info;
};

static int open_plainly(const char *path, struct version *v, char *text) { return kdg_open_output(path, &v->fd, &v->info, text); }

/* It waits until this node's cache agrees with the server on whether the name exists. */
static int open_surely(const char *path, struct version *v, char *text) {
  bool found;
  for (int64_t deadline = kdg_after(CACHE_PATIENCE); kdg_now() < deadline && kdg_look_surely(path, &found, &v->info); usleep(100000)) {
    if (!found) return *v = (struct version){.fd = -1}, KEDGE_OK;
    bool is_link = S_ISLNK(v->info.st_mode);
    int code = open_plainly(path, v, text);
    if (code || v->fd >= 0 || is_link) return code;
  }
  return kdg_output_error(text, "look for", path);
}

static bool is_start_of(const struct version *v, int longer) { return kdg_are_equal(v->fd, 0, longer, 0, v->info.st_size); }

/* What the output's name stands for, and the spare of that. */
struct twins {
  struct version named, spare;
  const struct version *latest; /* the spare, if the other has lost any of its rows. The list of cuts goes back from this one. */
};

/* A program that starts may have put a file of its own at the output's name. A run that was closing may have left its spare, and not yet its file. */
static int open_twins(const struct run_file *b, bool with_spare, struct twins *t, char *text) {
  char run[RUN_DIGITS + 1], path[RUN_FILE_PATH_BYTES];
  const char *name = b->aside;
  *t = (struct twins){.named.fd = -1, .spare.fd = -1, .latest = &t->named};
  int code = open_surely(name, &t->named, text);
  if (!code && t->named.fd < 0 && !b->fed) code = open_surely(name = b->place, &t->named, text);
  if (code || !with_spare) return code;
  if (kdg_linked_run(b, name, run)) code = open_plainly(kdg_run_entry(b, run, ".spare", path), &t->spare, text);
  if (!code && t->spare.fd < 0) code = open_surely(kdg_name_left_spare(b, path), &t->spare, text);
  if (!code && t->spare.fd >= 0 && !is_start_of(&t->spare, t->named.fd)) t->latest = &t->spare;
  return code;
}

static void close_twins(struct twins *t) { kdg_close(&t->named.fd), kdg_close(&t->spare.fd); }

/* A file that has been emptied keeps its stamp and its rights. One that has been made anew says nothing of who may read the saved rows. */
static bool follow_rights(struct run_file *b, const struct twins *t, const struct version *source, int own) {
  if (t->named.fd >= 0 && kdg_has_stamp(t->named.fd)) source = &t->named;
  bool owned = source->fd >= 0 && kedge_is_own(&source->info, b->place);
  b->t.has_rights = owned && t->named.fd >= 0;
  return source->fd < 0 || (owned ? kdg_copy_rights : kdg_limit_rights)(source->fd, own);
}

/* What the program wrote before the restore has no place in the output. */
static int copy_version(struct run_file *b, const struct twins *t, const struct version *v, int own, char *text) {
  int code = kdg_keep_unless_begins(b->name, own, v->fd, 0, text);
  if (code) return code;
  if (ftruncate(own, 0) || !follow_rights(b, t, v, own)) return kdg_output_error(text, "cut back", b->name);
  b->t.source = v->info.st_ino, b->t.common = 0;
  code = b->t.mark.bytes > 0 ? kdg_copy_marked(b->name, v->fd, b->t.mark, own, &b->t.common, text) : KEDGE_OK;
  return code && ftruncate(own, 0) ? kdg_output_error(text, "cut back", b->name) : code;
}

/* Returns whether one had the mark. A version that cannot be read may have it, so that sets *failure. */
static bool copy_from_any(struct run_file *b, const struct twins *t, bool with_spares, int own, int *failure, char *text) {
  char buffer[RUN_FILE_PATH_BYTES], why[KEDGE_ERROR_BYTES];
  const char *path;
  enum version_kind kind;
  for (size_t i = 0; (kind = name_version(b, i, buffer, &path)); i++) {
    struct version v = {.fd = -1};
    int code = kind == SPARE_FILE && !with_spares ? KEDGE_OK : open_plainly(path, &v, why);
    if (!code) code = v.fd < 0 || v.info.st_ino == t->latest->info.st_ino ? KEDGE_NONE : copy_version(b, t, &v, own, why);
    kdg_close(&v.fd);
    if (!code) return true;
    if (code != KEDGE_NONE && code != KEDGE_EMISMATCH) *failure = kdg_say(text, code, "%s", why);
  }
  return false;
}

static int refuse_versions(const struct run_file *b, const struct twins *t, char *text) {
  char anew[RUN_FILE_PATH_BYTES];
  if (kdg_mark_file(b->name, t->named.fd, WHOLE_OUTPUT, &(struct mark){0}, text) == KEDGE_EINVAL) return KEDGE_EMISMATCH;
  return kdg_say(text, KEDGE_EMISMATCH, "the output \"%s\" %s the %lld bytes that it had at the checkpoint; put it back%s, or to begin a new one, make the file %s", b->name,
                 t->named.fd < 0 ? "is missing here, with" : "does not begin with", (long long)b->t.mark.bytes,
                 b->t.mark.sum ? "" : " and delete the .kedge-cuts file beside it", kdg_name_beside(b, "anew", anew));
}

static int copy_marked_rows(struct run_file *b, const struct twins *t, bool anew, int own, char *text) {
  struct stamp stamp;
  kdg_read_stamp(t->named.fd, &stamp);
  b->t.copied = true, b->t.begun_after = stamp.begun_after;
  int code = copy_version(b, t, t->latest, own, text);
  b->t.revived = !code && t->named.fd < 0 && t->spare.fd >= 0 && b->t.mark.bytes > 0;
  if (!code || copy_from_any(b, t, !anew, own, &code, text)) return KEDGE_OK;
  b->t.source = t->latest->info.st_ino, b->t.away = anew && code == KEDGE_EMISMATCH;
  return code == KEDGE_NONE || b->t.away ? KEDGE_OK : code == KEDGE_EMISMATCH ? refuse_versions(b, t, text) : code;
}

/* For a run that restores again. Its spare is about to be replaced. */
static int rewind_in_place(struct run_file *b, const struct twins *t, char *text) {
  bool parted = t->spare.fd >= 0 && !is_start_of(&t->spare, t->named.fd);
  int code = kdg_rewind_file(b->name, b->file, b->t.mark, text);
  if (code == KEDGE_EMISMATCH && parted) code = copy_version(b, t, &t->spare, t->named.fd, text);
  return code || !parted ? code : kdg_keep_unless_begins(b->name, t->spare.fd, t->named.fd, 0, text);
}

/* The run's own files have saved rows if it has taken the output over, in this process or an earlier one. */
int kdg_fill_from_versions(struct run_file *b, char *text) {
  char path[RUN_FILE_PATH_BYTES];
  struct twins own = {.named.fd = open(b->file, O_RDWR | O_CREAT | O_CLOEXEC, 0600), .spare.fd = -1}, others = {.named.fd = -1, .spare.fd = -1};
  bool anew = false;
  int code = own.named.fd < 0 || fstat(own.named.fd, &own.named.info) ? kdg_output_error(text, "open this run's file for", b->name) : KEDGE_OK;
  if (!code && (b->t.live || !b->t.copied)) code = open_plainly(kdg_run_entry(b, b->run, ".spare", path), &own.spare, text);
  bool again = b->t.live || own.spare.fd >= 0;
  if (!code && !again && !kdg_look_surely(kdg_name_beside(b, "anew", path), &anew, &(struct stat){0})) code = kdg_output_error(text, "look for", path);
  if (!code && !again) code = open_twins(b, !anew, &others, text);
  again |= others.named.fd >= 0 && others.named.info.st_ino == own.named.info.st_ino;
  if (!code) code = again ? rewind_in_place(b, &own, text) : copy_marked_rows(b, &others, anew, own.named.fd, text);
  close_twins(&own), close_twins(&others);
  return code;
}

/* The files that are about to lose their names. Several names may lead to one. */
struct clearance {
  int own;
  struct items inodes; /* those that need no keeping */
};

static bool add_inode(struct clearance *c, ino_t inode, bool *known) {
  char name[24];
  snprintf(name, sizeof name, "%ju", (uintmax_t)inode);
  *known = kdg_find(&c->inodes, name);
  return kdg_add(&c->inodes, name);
}

/* `covered` says that a version which has been kept begins with it. */
static int keep_version(const struct run_file *b, struct clearance *c, const struct version *v, bool covered, char *text) {
  bool known = true;
  if (v->fd >= 0 && !add_inode(c, v->info.st_ino, &known)) return kdg_output_error(text, "cut back", b->name);
  if (known || covered) return KEDGE_OK;
  if (v->info.st_ino == b->t.source) return kdg_keep_rest(b->name, v->fd, b->t.common, KEEP_LISTED | KEEP_ITSELF, text);
  return kdg_keep_unless_begins(b->name, v->fd, c->own, KEEP_ITSELF, text);
}

static int keep_other_versions(const struct run_file *b, struct clearance *c, char *text) {
  char buffer[RUN_FILE_PATH_BYTES];
  const char *path;
  enum version_kind kind;
  int code = KEDGE_OK;
  for (size_t i = 0; !code && (kind = name_version(b, i, buffer, &path)); i++) {
    struct version v = {.fd = -1};
    code = (kind == NAMED_FILE ? open_surely : open_plainly)(path, &v, text);
    if (!code && v.fd >= 0 && kind != SPARE_FILE) code = kdg_keep_former(b, path, text);
    if (!code) code = keep_version(b, c, &v, false, text);
    kdg_close(&v.fd);
  }
  return code;
}

int kdg_keep_versions(struct run_file *b, char *text) {
  struct twins t;
  struct version own = {.fd = -1};
  int code = open_twins(b, !b->t.away, &t, text);
  if (!code && !(code = open_plainly(b->file, &own, text)) && own.fd < 0) code = kdg_output_error(text, "open this run's file for", b->name);
  struct clearance c = {.own = own.fd};
  /* With no restore, the run's file shares nothing with the latest version. */
  if (!code && !b->t.filled) b->t.source = t.latest->info.st_ino, code = follow_rights(b, &t, &t.named, own.fd) ? KEDGE_OK : kdg_output_error(text, "take over", b->name);
  if (!code && b->t.away) code = kdg_note_away(b->name, b->t.mark, text);
  if (!code) kdg_thin_formers(b, own.fd);
  if (!code) code = keep_version(b, &c, &own, true, text);
  if (!code) code = keep_version(b, &c, t.latest, false, text);
  if (!code) code = keep_version(b, &c, &t.spare, true, text);
  if (!code) code = keep_other_versions(b, &c, text);
  close_twins(&t);
  kdg_close(&own.fd);
  kdg_free_items(&c.inodes);
  return code;
}
