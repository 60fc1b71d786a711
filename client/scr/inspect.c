/* What a checkpoint's own paths hold. A file that differs is the user's edit only if this checkpoint
 * was the last to write that path, and finished, and the change came between two runs. */
#include <errno.h>
#include <stdio.h>
#include <unistd.h>

#include "own.h"

bool read_held_link(const struct file *f, char text[PATH_MAX]) {
  FILE *file = kedge_read_path(dropin.kedge, f->key, text, PATH_MAX) == KEDGE_OK ? fopen(text, "re") : NULL;
  text[file ? fread(text, 1, PATH_MAX - 1, file) : 0] = 0;
  if (file) fclose(file);
  return *text;
}

enum likeness compare_with_held(const struct dataset *d, const struct file *f) {
  char held[PATH_MAX], text[PATH_MAX] = "", own[SCR_MAX_FILENAME];
  struct stat info;
  if (!d->held || !own_path(f->key, own)) return OTHER_BYTES;
  if (S_ISLNK(f->mode)) return readlink(own, text, sizeof text - 1) > 0 && read_held_link(f, held) && !strcmp(text, held) ? SAME_BYTES : OTHER_BYTES;
  if (stat(own, &info) != 0 || (info.st_mode ^ f->mode) & S_IFMT || list_find(&d->differing, hash_of(f->key), sizeof(uint64_t))) return OTHER_BYTES;
  if (is_spread(d, f) || !S_ISREG(f->mode)) return info.st_size < f->bytes ? FEWER_BYTES : info.st_size > f->bytes ? MORE_BYTES : SAME_BYTES;
  return kedge_read_path(dropin.kedge, f->key, held, sizeof held) == KEDGE_OK ? dropin_compare(held, own, 0) : OTHER_BYTES;
}

static bool was_placed_by(const struct dataset *d, struct writer w) { return d->token && w.token == d->token && w.state == PLACED; }

static bool is_doubted(const struct dataset *d, struct writer w) { return d->token && w.token == d->token && w.state == DOUBTED; }

/* While a job runs, its user may well edit an older checkpoint, and then go back to that. */
static enum author author_of(const struct dataset *d, const struct stat *info) {
  enum author author = runs_author(info);
  bool is_older = writer_of("prefix").path && writer_of("prefix").token != d->token;
  return author != THE_USER && (is_older || (d->disputed && author == AN_ENDED_RUN)) ? EITHER : author;
}

/* Sets *author if the file's bytes and the table allow an edit. */
static enum finding examine_change(const struct dataset *d, const struct file *f, enum author *author) {
  char own[SCR_MAX_FILENAME];
  struct stat info;
  if (!own_path(f->key, own)) return UNREADABLE;
  if (lstat(own, &info) != 0) {
    if (errno == ENOENT || errno == ENOTDIR) return MISSING;
    dropin_fail("look at %s: %m", own);
    return UNREADABLE;
  }
  struct writer w = writer_of(f->key);
  enum finding output = d->token && w.token == d->token ? RESULT : FOREIGN;
  if (S_ISDIR(f->mode)) return w.state == OUTPUT && output == RESULT ? RESULT : SAME;
  bool as_written = has_stamp(f->bytes, f->mtime_ns, &info), as_noted = has_stamp(w.bytes, w.mtime_ns, &info);
  if (as_noted && w.state == OUTPUT) return output;
  /* Two checkpoints may have one stamp, and then the table decides. */
  if (as_noted && (!as_written || (w.token != d->token && w.state != PLACING))) return w.number < d->number ? EARLIER : LATER;
  /* Unless the table agrees, the stamp may be that of another write in the same second. A copy of the directory has other times. */
  if (as_written && (!d->held || was_placed_by(d, w))) return SAME;
  enum likeness likeness = info.st_size <= f->bytes ? compare_with_held(d, f) : OTHER_BYTES;
  if (info.st_size == f->bytes && likeness == SAME_BYTES) return SAME;
  if (!(was_placed_by(d, w) || is_doubted(d, w)) || !may_be_edit(own, likeness, f->mtime_ns, &info)) return w.state == OUTPUT ? output : FOREIGN;
  *author = edits_have(d, f, &info) ? THE_USER : is_doubted(d, w) ? EITHER : author_of(d, &info);
  return *author == THE_USER || *author == EITHER ? EDIT : FOREIGN;
}

enum finding examine(const struct dataset *d, const struct file *f) { return examine_change(d, f, &(enum author){0}); }

unsigned on_any_rank(unsigned bits) {
  MPI_Allreduce(MPI_IN_PLACE, &bits, 1, MPI_UNSIGNED, MPI_BOR, dropin.comm);
  return bits;
}

static bool finish_move(struct dataset *d) {
  if (!d->held && d->token && !dataset_stage_from_aside(d)) return false;
  bool cut_short = false;
  FOR_EACH_FILE(f, d) cut_short = cut_short || writer_of(f.key).state == PLACING || is_staged(d, &f);
  if (!on_any_rank(cut_short)) return true;
  /* What is staged of a held dataset may be half of a copy. */
  return (d->held ? dataset_publish(d, false) : dataset_finish_placing(d)) && writers_load();
}

struct survey {
  unsigned findings, authors; /* a bit for each */
  bool placed, entered;                                   /* by the table, and under each file's own path */
  char edit[SCR_MAX_FILENAME], foreign[SCR_MAX_FILENAME]; /* the first of each */
};

static struct survey survey(const struct dataset *d) {
  struct survey s = {.placed = true, .entered = true};
  FOR_EACH_FILE(f, d) {
    struct writer w = writer_of(f.key);
    s.placed &= was_placed_by(d, w), s.entered &= w.path != 0;
    enum author author = THE_USER;
    enum finding found = examine_change(d, &f, &author);
    s.authors |= 1u << author;
    if (S_ISDIR(f.mode) && (found == SAME || found == RESULT)) continue;
    /* A program cannot see that a directory lacks a file, or that it has another checkpoint's instead. */
    if (!d->held && found == MISSING && routed_directory_above(d, f.key)) found = FOREIGN;
    char *name = found == EDIT ? s.edit : found & (d->held ? FOREIGN : FOREIGN | EARLIER | LATER | RESULT) ? s.foreign : NULL;
    if (name && !*name) own_path(f.key, name);
    s.findings |= found;
  }
  s.findings = on_any_rank(s.findings), s.authors = on_any_rank(s.authors);
  s.placed = dropin_everywhere(s.placed), s.entered = dropin_everywhere(s.entered);
  dropin_share_first(s.edit, sizeof s.edit);
  dropin_share_first(s.foreign, sizeof s.foreign);
  return s;
}

/* A dataset that Kedge holds is swept as it is put back. */
static bool sweep_dropped(const struct dataset *d) {
  if (d->held || !on_any_rank(d->inherited.bytes && !directories_inherit())) return true;
  aside_begin();
  bool ok = sweep_directories(d, false);
  aside_end();
  return ok;
}

bool dataset_inspect(struct dataset *d, enum condition *condition) {
  d->where = d->held ? IN_KEDGE : IN_PLACE;
  d->disputed = false;
  if (!dataset_list_paths(d, &d->paths) || !writers_load() || !edits_load(d) || !finish_move(d) || !spread_compare(d) || !edits_bring_back(d))
    return false;
  struct survey s = survey(d);
  /* One dump may seem to lie on both sides of a run's end, if the nodes' clocks differ. */
  if (s.findings & EDIT && s.authors & 1u << AN_ENDED_RUN) d->disputed = true, s = survey(d);
  if (s.findings & UNREADABLE) return false;
  d->disputed |= (s.authors & 1u << EITHER) != 0;
  if (d->disputed && !dropin_may_replace())
    return dropin_tell(
        "%s has changed since %s was saved, perhaps while the job ran, so Kedge cannot tell who wrote it. "
        "To go on from the files as they are, set KEDGE_REPLACE=%lld. Otherwise %s",
        s.edit, d->name, (long long)dropin.found_id, d->held ? "move that checkpoint's files away, to get Kedge's copies" : "go back with `kedge rollback ID`");
  if (d->disputed && !dropin_everywhere(runs_vouch())) return false;
  if (s.findings & EDIT && !edits_note(d)) return false;
  *condition = !(s.findings & ~SAME) ? INTACT : s.findings & EDIT ? EDITED : s.findings == RESULT ? SUPERSEDED : ABSENT;
  if (*s.foreign && d->held) {
    dropin_tell("%s differs from the saved %s, and is damaged or has been written since; the restart reads Kedge's copy", s.foreign, d->name);
  } else if (*s.foreign && (*condition != SUPERSEDED || d->asked)) {
    *condition = OVERWRITTEN;
    dropin_tell(
        "%s no longer belongs to %s, and Kedge has no copy of it. If you know that the files there are whole, "
        "set SCR_CURRENT to that name and KEDGE_REPLACE=%lld to go on from them",
        s.foreign, d->name, (long long)d->id);
  }
  if (*condition != OVERWRITTEN && !sweep_beside(d)) return false;
  if (*condition != OVERWRITTEN && !sweep_dropped(d)) return false;
  if (*condition == EDITED)
    dropin_tell("%s has changed since %s was saved, so the restart reads the files at their own paths", s.edit, d->name);
  d->placed = s.placed || *condition == INTACT;
  return !d->placed || !d->token || (s.placed && s.entered) || (dataset_note_placed(d, false) && writers_load());
}
