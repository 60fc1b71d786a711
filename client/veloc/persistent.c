#define _GNU_SOURCE
#include "persistent.h"

#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <inttypes.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#include "adopted.h"
#include "history.h"
#include "writer.h"

#define PARTIAL ".kedge-new-"

static char directory[PATH_MAX]; /* empty if it is not set */
static unsigned own_id;
static double interval_s;
static time_t last_flush;
static bool disputed;
static struct entries understood; /* the id says whether this run has read an edit of the name's file, and not yet replaced that */

/* The copy runs beside the program, as it does in the real library. */
static struct {
  bool started, ok, moved, has_regions;
  bool replaces; /* the version has a link already, which stays until the checkpoint is saved */
  bool fresh;    /* the source is the program's own file, and not one that Kedge has held */
  atomic_bool busy;
  pthread_t thread;
  pid_t process; /* which has that thread, unlike its children */
  int source; /* keeps the file, which Kedge takes away */
  struct writer writer;
  struct stat before; /* of the original path, at the checkpoint's call; zeros if nothing was there */
  char partial[PATH_MAX], link[PATH_MAX];
} flush;

bool persistent_open(unsigned id) {
  own_id = id;
  entries_clear(&understood);
  interval_s = *directory = 0;
  disputed = false;
  last_flush = time(NULL);
  const char *named = settings_get("VELOC_PERSISTENT"), *interval = settings_get("VELOC_PERSISTENT_INTERVAL");
  if (interval && atoi(interval) < 0) return true; /* VeloC's way to turn it off */
  return settings_number("VELOC_PERSISTENT_INTERVAL", &interval_s) && (!named || absolute(named, directory));
}

bool persistent_adopt(void) { return adopted_open(directory, own_id) && (!*directory || writer_begin_run(directory, own_id, false)); }

static bool path_for(unsigned id, const char *name, int version, char path[PATH_MAX]) {
  return print_path(path, "%s/%s-%u-%d.dat", directory, name, id, version);
}

static bool persistent_path(const char *name, int version, char path[PATH_MAX]) { return path_for(own_id, name, version, path); }

static bool note_flush(enum writer_state state) {
  flush.writer.state = state;
  return writer_note(directory, &flush.writer);
}

/* An earlier run may have had this version, of other work. If its file has no note, the link is all that tells it from an edit. */
static bool remove_old_link(void) {
  struct writer old = writer_behind(directory, flush.link);
  if (old.state == NOT_NOTED && dropin_read_note_link(flush.link, (char[PATH_MAX]){0}, PATH_MAX)) {
    old.state = PLACING;
    strcpy(old.name, flush.writer.name);
    if (!writer_note(directory, &old)) return false;
  }
  return writer_unlink(directory, flush.link);
}

static bool kept_path(const char *path, const struct stat *info, char kept[PATH_MAX]) {
  return print_path(kept, "%s.kedge-kept-%lld", path, (long long)dropin_mtime_ns(info));
}

/* Whether another process has routed the same path for this name. Their files and notes then race. */
static bool is_routed_by_another(const char *name, const char *path) {
  size_t length = strlen(name);
  DIR *dir = opendir(directory);
  bool found = false;
  for (struct dirent *e; dir && !found && (e = readdir(dir));) {
    char target[PATH_MAX] = "";
    unsigned id;
    found = !strncmp(e->d_name, name, length) && sscanf(e->d_name + length, "-%u-", &id) == 1 && id != own_id &&
            readlinkat(dirfd(dir), e->d_name, target, sizeof target - 1) > 0 && !strcmp(target, path);
  }
  if (dir) closedir(dir);
  return found;
}

static bool edit_path(const char *path, int version, uint64_t token, char kept[PATH_MAX]) {
  return print_path(kept, "%s.kedge-edit-%d-%" PRIx64, path, version, token);
}

/* The job may yet go back to the version whose edit it has read, as when it dies before its other names have the next. */
static bool keep_edit(const struct writer *last) {
  char kept[PATH_MAX], partial[PATH_MAX];
  struct stat info;
  if (last->state < PLACED || stat(last->path, &info) != 0 || writer_has_stamp(last, &info) || runs_author(&info) != THE_USER) return true;
  if (!edit_path(last->path, last->version, last->token, kept) || !print_path(partial, "%s" PARTIAL "%u", kept, own_id)) return false;
  return dropin_copy_like(last->path, partial, false) && dropin_sync(partial) && (rename(partial, kept) == 0 || dropin_fail("write %s: %m", kept)) &&
         dropin_sync(kept);
}

static bool find_kept_edit(const struct writer *w, int version, uint64_t token, char path[PATH_MAX]) {
  struct stat info;
  bool is_replaced = w->token != token || w->version != version || w->state < PLACED;
  return is_replaced && edit_path(w->path, version, token, path) && lstat(path, &info) == 0 && S_ISREG(info.st_mode) && kedge_is_own(&info, path);
}

/* The run may be about to replace a change that it has not read. Where the note may be another process's, only its first version is in doubt. */
static bool keep_unread_change(void) {
  char kept[PATH_MAX];
  struct stat info;
  struct writer last = writer_of(directory, flush.writer.path);
  struct entry *edit = entries_find(&understood, flush.writer.name);
  if (edit && edit->id) return edit->id = false, keep_edit(&last);
  if (!edit && !entries_note(&understood, flush.writer.name, false)) return false;
  if (last.state < PLACED || stat(last.path, &info) != 0 || writer_has_stamp(&last, &info)) return true;
  if (edit && is_routed_by_another(flush.writer.name, last.path)) return true;
  if (!kept_path(last.path, &info, kept)) return false;
  if (!dropin_copy_like(last.path, kept, false) || !dropin_sync(kept)) return false;
  dropin_fail("%s has a change that this run did not read, which is kept as %s", last.path, kept);
  return true;
}

/* The program has asked to replace its own file, but not the user's link to one, or a file that no checkpoint here has. */
static bool keep_stranger(bool is_noted) {
  char kept[PATH_MAX];
  struct stat info;
  const char *path = flush.writer.path;
  if (lstat(path, &info) != 0 || !(S_ISLNK(info.st_mode) || (S_ISREG(info.st_mode) && !is_noted))) return true;
  if (!kept_path(path, &info, kept)) return false;
  if (rename(path, kept) != 0) return errno == ENOENT || dropin_fail("move %s to %s: %m", path, kept);
  dropin_fail("%s was %s, which is kept as %s", path, S_ISLNK(info.st_mode) ? "a symbolic link" : "another's file", kept);
  return true;
}

/* A later run deletes the partial file of one that it has replaced, and takes over what was due. So one that wakes fails here, or at the rename. */
static bool move_to_original(enum writer_state state) {
  const char *original = flush.writer.path;
  struct parents parents = {0};
  if (!writer_is_due(directory, own_id, &flush.writer)) return dropin_fail("another run has taken %s over, so this one leaves it alone", original);
  bool is_noted = writer_of(directory, original).state != NOT_NOTED;
  flush.moved = true;
  bool ok = dropin_inherit_rights(original, flush.partial, flush.fresh) && remove_old_link() && keep_unread_change() && keep_stranger(is_noted) && note_flush(PLACING) &&
            (rename(flush.partial, original) == 0 || dropin_fail("write %s: %m", original)) &&
            writer_link(directory, &flush.writer, flush.link) && dropin_sync(original) &&
            parents_add(&parents, original) && parents_add(&parents, flush.link);
  return parents_sync(&parents) && ok && note_flush(state);
}

static bool write_partial(void) {
  char source[32];
  struct stat info;
  snprintf(source, sizeof source, "/proc/self/fd/%d", flush.source);
  if (fstat(flush.source, &info) != 0) return dropin_fail("look at the routed file: %m");
  if (!dropin_copy(source, flush.partial, info.st_mode) || !dropin_sync(flush.partial)) return false;
  if (stat(flush.partial, &info) != 0) return dropin_fail("look at %s: %m", flush.partial);
  flush.writer.bytes = info.st_size, flush.writer.mtime_ns = dropin_mtime_ns(&info);
  return true;
}

static void *copy_out(void *unused) {
  flush.ok = write_partial() && (flush.replaces || access(flush.writer.path, F_OK) == 0 || move_to_original(flush.has_regions ? PLACED_PART : PLACED));
  close(flush.source);
  flush.busy = false;
  return unused;
}

/* The copy of a restore has another name than that of the run which took the checkpoint. */
static bool name_partial(const struct writer *w, bool restored, char path[PATH_MAX]) {
  return print_path(path, "%s" PARTIAL "%u%c%" PRIx32, w->path, own_id, restored ? '+' : '-', (uint32_t)(w->token ^ w->token >> 32));
}

static bool announce(void) {
  struct writer due;
  char partial[PATH_MAX];
  bool was_due = writer_find_due(directory, own_id, flush.writer.name, &due);
  if (!writer_begin_run(directory, own_id, true) || !writer_announce(directory, own_id, &flush.writer)) return false;
  for (int restored = 0; was_due && restored < 2 && name_partial(&due, restored, partial); restored++) unlink(partial);
  return true;
}

bool persistent_flush(const char *name, int version, uint64_t token, const char *routed, const char *original, bool has_regions) {
  if (!*directory) return true;
  flush.writer = (struct writer){.token = token, .version = version};
  strcpy(flush.writer.name, name);
  if (!persistent_path(name, version, flush.link)) return false;
  flush.replaces = faccessat(AT_FDCWD, flush.link, F_OK, AT_SYMLINK_NOFOLLOW) == 0;
  if (difftime(time(NULL), last_flush) < interval_s) return true;
  last_flush = time(NULL);
  flush.process = getpid();
  if (!dropin_make_parents(original) || !canonical(original, flush.writer.path) || !name_partial(&flush.writer, false, flush.partial) || !announce()) return false;
  if ((flush.source = open(routed, O_RDONLY | O_CLOEXEC)) < 0) return dropin_fail("%s was routed, but cannot be read: %m", original);
  flush.moved = false, flush.fresh = true, flush.has_regions = has_regions;
  if (lstat(flush.writer.path, &flush.before) != 0) flush.before = (struct stat){0};
  flush.busy = true;
  flush.started = !(errno = kedge_start_thread(&flush.thread, copy_out, NULL, "kedge-flush"));
  if (flush.started) return true;
  dropin_fail("start to copy %s: %m", original);
  close(flush.source);
  flush.busy = false;
  return false;
}

bool persistent_is_busy(void) { return flush.busy; }

/* The program takes a checkpoint to be in place long before it settles, and may have written a result to that path since. */
static bool is_overtaken(void) {
  struct stat now;
  struct writer last = writer_of(directory, flush.writer.path);
  if (lstat(flush.writer.path, &now) != 0 || has_stamp(flush.before.st_size, dropin_mtime_ns(&flush.before), &now) || last.state == PLACING || writer_has_stamp(&last, &now))
    return false;
  return !dropin_fail("%s has been written since version %d of %s, so it stays as it is", flush.writer.path, flush.writer.version, flush.writer.name);
}

bool persistent_settle(bool saved) {
  if (!flush.started) {
    bool replaced = flush.replaces && saved;
    flush.replaces = false;
    return !replaced || remove_old_link();
  }
  pthread_join(flush.thread, NULL);
  flush.started = flush.replaces = false;
  bool ok = flush.ok && (!saved || (flush.moved ? note_flush(SAVED) : is_overtaken() ? remove_old_link() : move_to_original(SAVED)));
  unlink(flush.partial);
  if (ok && saved) writer_retire(directory, own_id, &flush.writer);
  if (!saved && flush.moved) writer_unlink(directory, flush.link); /* so that nothing restarts from it */
  return ok;
}

static bool place_held(void) {
  char held[PATH_MAX];
  if (!dropin_ok(kedge_read_path(dropin.kedge, file_entry(flush.writer.name).name, held, sizeof held)) ||
      !persistent_path(flush.writer.name, flush.writer.version, flush.link) || !name_partial(&flush.writer, true, flush.partial) ||
      !dropin_make_private_parents(flush.partial))
    return false;
  if ((flush.source = open(held, O_RDONLY | O_CLOEXEC)) < 0) return dropin_fail("open %s: %m", held);
  flush.fresh = false;
  bool ok = write_partial() && move_to_original(SAVED);
  close(flush.source);
  unlink(flush.partial);
  return ok;
}

bool persistent_resume(const char *name, int version, uint64_t token) {
  flush.writer = (struct writer){.token = token, .version = version};
  strcpy(flush.writer.name, name);
  if (!*directory || !writer_find_due(directory, own_id, name, &flush.writer) || flush.writer.token != token) return true;
  struct writer last = writer_of(directory, flush.writer.path);
  bool placed = last.state >= PLACED && last.token == token;
  if (placed) flush.writer = last;
  if (!(placed ? note_flush(SAVED) : place_held())) return false;
  writer_retire(directory, own_id, &flush.writer);
  if (name_partial(&flush.writer, false, flush.partial)) unlink(flush.partial);
  return true;
}

/* The real library's backend finishes the copy of a program that exits without finalizing. */
__attribute__((destructor)) static void finish_flush(void) {
  enum { PATIENCE_S = 10 };
  if (flush.started && flush.process == getpid())
    persistent_settle(kedge_wait(dropin.kedge, KEDGE_SAVED, PATIENCE_S, NULL) == KEDGE_OK);
}

/* For a file with no note. Its link was made after it, so a file that is newer has been written again. */
static bool is_changed_since_linked(const char *path) {
  struct stat link, file;
  return lstat(path, &link) == 0 && S_ISLNK(link.st_mode) && stat(path, &file) == 0 && dropin_mtime_ns(&file) > dropin_mtime_ns(&link);
}

static bool was_placed_by(const struct writer *w, const char *name, int version) {
  return w->state >= PLACED && w->version == version && !strcmp(w->name, name);
}

static bool link_is_whole(const char *link, const char *name, int version) {
  struct writer w = writer_behind(directory, link);
  struct stat info;
  if (access(w.path, R_OK) != 0 || stat(w.path, &info) != 0) return false;
  if (w.state == NOT_NOTED) return !strstr(basename(w.path), PARTIAL) && !is_changed_since_linked(link);
  /* Lone processes cannot compare what they have. */
  return was_placed_by(&w, name, version) && writer_has_stamp(&w, &info) && (w.state == SAVED || (w.state == PLACED && dropin.comm != MPI_COMM_NULL));
}

bool persistent_is_routed(const char *name, int version) {
  char link[PATH_MAX];
  struct stat info;
  return persistent_path(name, version, link) && lstat(link, &info) == 0 && S_ISLNK(info.st_mode);
}

bool persistent_file(const char *name, int version, char path[PATH_MAX]) {
  if (!persistent_path(name, version, path)) return false;
  if (persistent_is_routed(name, version)) strcpy(path, writer_behind(directory, path).path);
  return true;
}

/* Fails unless the file is exactly as long as its header says: the real library writes in place. */
static bool read_header(FILE *file, const char *name, struct entries *regions) {
  struct stat info;
  size_t count, total = 0, bytes;
  if (fstat(fileno(file), &info) != 0 || fread(&count, sizeof count, 1, file) != 1 || count > (size_t)info.st_size) return false;
  for (int id; count-- > 0; total += bytes)
    if (fread(&id, sizeof id, 1, file) != 1 || fread(&bytes, sizeof bytes, 1, file) != 1 || bytes > (size_t)info.st_size ||
        !entries_add(regions, region_entry(name, id, NULL, bytes)))
      return false;
  return ftell(file) + total == (size_t)info.st_size;
}

/* With copies NULL, these only check. */
static bool read_regions(const char *path, const char *name, struct entries *copies) {
  FILE *file = fopen(path, "re");
  struct entries regions = {0};
  bool ok = file && read_header(file, name, &regions) && (!copies || copies_reserve(copies, &regions));
  for (size_t i = 0; ok && copies && i < copies->count; i++) ok = fread(copies->at[i].ptr, 1, copies->at[i].bytes, file) == copies->at[i].bytes;
  if (file) fclose(file);
  entries_clear(&regions);
  return ok;
}

static bool read_version(const char *name, int version, struct entries *copies) {
  char path[PATH_MAX];
  struct stat info;
  if (!persistent_path(name, version, path) || lstat(path, &info) != 0) return false;
  return S_ISLNK(info.st_mode) ? link_is_whole(path, name, version) : read_regions(path, name, copies);
}

bool persistent_read(const char *name, int version, struct entries *copies) {
  return read_version(name, version, copies) || dropin_fail("version %d of %s in %s is not whole", version, name, directory);
}

/* A file is linked before its checkpoint is saved if it replaces nothing, and a crash may come between. */
static bool may_have_been_saved(const char *entry) {
  char link[PATH_MAX];
  if (!print_path(link, "%s/%s", directory, entry)) return true;
  struct writer w = writer_behind(directory, link);
  const char *last = strrchr(entry, '-');
  return w.state == NOT_NOTED || w.state == SAVED || !*w.name || atoi(last + 1) != w.version;
}

/* What the job has written itself is in its checkpoint, unless it was never saved or the job has gone back behind it. */
static bool is_own(const char *name, int version) {
  char link[PATH_MAX];
  return persistent_path(name, version, link) && saved_is_of_job(writer_behind(directory, link).token);
}

enum listing { ALL, INHERITED, INHERITED_AND_SAVED };

/* The newest version up to limit of which any process has a file, or -1. */
static int newest_listed(const char *name, int limit, enum listing which) {
  int newest = -1, version;
  size_t length = strlen(name);
  DIR *dir = opendir(directory);
  for (struct dirent *e; dir && (e = readdir(dir));) {
    if (strncmp(e->d_name, name, length) || sscanf(e->d_name + length, "-%*[0-9agec]-%d.dat", &version) != 1 || version > limit) continue;
    if (version <= newest || (which != ALL && (adopted_declines(name, e->d_name) || is_own(name, version)))) continue;
    if (which != INHERITED_AND_SAVED || may_have_been_saved(e->d_name)) newest = version;
  }
  if (dir) closedir(dir);
  return newest;
}

/* Release 0.3.0 kept no notes. All must speak for an edit: the file's name, the links, and that no copy was under way. */
static bool is_edit_without_note(const struct writer *w, const char *name, int version, const char *routed) {
  char partial[PATH_MAX];
  return !strcmp(w->path, routed) && newest_listed(name, INT_MAX, ALL) == version &&
         print_path(partial, "%s" PARTIAL "%u", w->path, own_id) && access(partial, F_OK) != 0;
}

bool persistent_is_edited(const char *name, int version, uint64_t token, const char *asked, const char *held, char path[PATH_MAX]) {
  char link[PATH_MAX], routed[PATH_MAX] = "";
  if (!*directory || !persistent_path(name, version, link) || (asked && !canonical(asked, routed))) return false;
  struct writer w = writer_behind(directory, link);
  if (!*w.path && (w = writer_of(directory, routed)).state == NOT_NOTED) return false; /* the version was never copied there */
  /* The links may be another job's, if two share the directory. A program may also ask under any name. */
  if (!strcmp(basename(w.path), basename(routed)) && strcmp(w.path, routed) && w.state != NOT_NOTED && access(routed, F_OK) == 0) return false;
  if (find_kept_edit(&w, version, token, path))
    return !dropin_fail("your edit of version %d of %s is kept as %s, so the restart reads it; delete that to get Kedge's copy", version, name, path);
  struct stat info;
  if (stat(w.path, &info) != 0 || (w.state == NOT_NOTED ? !is_changed_since_linked(link) : writer_has_stamp(&w, &info))) return false;
  enum likeness likeness = dropin_compare(held, w.path, 0);
  if (likeness == SAME_BYTES) return false; /* a copy of the directory has the same bytes under other times */
  bool edited = w.state == NOT_NOTED ? is_edit_without_note(&w, name, version, routed) : w.state >= PLACED && token && w.token == token;
  edited = edited && may_be_edit(w.path, likeness, w.mtime_ns, &info) && !is_routed_by_another(name, w.path);
  enum author author = edited ? runs_author(&info) : THE_JOB;
  /* While a job runs, its user may well edit an older version, and then go back to that. */
  if (edited && author != THE_USER && newest_listed(name, INT_MAX, ALL) != version) author = EITHER;
  if (author == EITHER && !dropin_may_replace()) {
    disputed = true;
    return dropin_fail(
        "%s has changed since version %d of %s was saved, perhaps while the job ran, so Kedge cannot tell who wrote it. To go on from "
        "the files as they are, set KEDGE_REPLACE=%lld. Otherwise move that version's files away, to get Kedge's copies",
        w.path, version, name, (long long)dropin.found_id);
  }
  if (author == EITHER && !runs_vouch()) return disputed = true, false;
  edited = author == THE_USER || author == EITHER;
  dropin_fail("%s has changed since version %d of %s was saved%s", w.path, version, name,
              edited ? ", so the restart reads it" : ", perhaps by damage, the job itself or a later version; the restart reads Kedge's copy");
  if (edited) entries_note(&understood, name, true);
  strcpy(path, w.path);
  return edited;
}

bool persistent_is_disputed(void) { return disputed; }

/* Two runs may each have left the files of some ranks. */
static bool is_of_one_run(const char *name, int version) {
  char link[PATH_MAX];
  uint64_t token = persistent_path(name, version, link) ? writer_behind(directory, link).token : 0, first = token;
  if (dropin.comm != MPI_COMM_NULL) MPI_Allreduce(MPI_IN_PLACE, &first, 1, MPI_UINT64_T, MPI_MAX, dropin.comm);
  return dropin_everywhere(token == first || !token);
}

/* A file with no note may be no newer than the link of the version before, so a later link to it counts too. */
static bool is_only_link(const char *name, int version, struct entries *later) {
  char link[PATH_MAX];
  if (!persistent_path(name, version, link)) return false;
  struct writer w = writer_behind(directory, link);
  if (w.state != NOT_NOTED) return true;
  struct entry file = {.bytes = hash_of(w.path)};
  for (size_t i = 0; i < later->count; i++)
    if (later->at[i].bytes == file.bytes) return false;
  return entries_add(later, file);
}

/* The processes that have a file of any version. */
static bool list_ids(const char *name, struct entries *ids) {
  size_t length = strlen(name);
  DIR *dir = opendir(directory);
  bool ok = true;
  for (struct dirent *e; ok && dir && (e = readdir(dir));) {
    unsigned id;
    int end = 0;
    if (!strncmp(e->d_name, name, length)) sscanf(e->d_name + length, "-%u-%*u.dat%n", &id, &end);
    if (!end || e->d_name[length + end]) continue;
    size_t i = 0;
    while (i < ids->count && ids->at[i].id != (int)id) i++;
    ok = i < ids->count || entries_add(ids, (struct entry){.id = (int)id});
  }
  if (dir) closedir(dir);
  return ok;
}

/* It goes by what is in the directory, since another process's routed file may be on that one's node.
 * The job may once have had more processes than now, so it is enough that as many ids as it has now have the version. */
static bool is_saved_by_all(const char *name, int version, const struct entries *ids) {
  size_t linked = 0;
  for (size_t i = 0; i < ids->count; i++) {
    char link[PATH_MAX];
    struct stat info;
    if (!path_for((unsigned)ids->at[i].id, name, version, link) || lstat(link, &info) != 0) continue;
    linked++;
    if (!S_ISLNK(info.st_mode) && !read_regions(link, name, NULL)) return false;
    if (!S_ISLNK(info.st_mode)) continue;
    struct writer w = writer_behind(directory, link);
    if (w.state != NOT_NOTED && !(w.state == SAVED && was_placed_by(&w, name, version))) return false;
  }
  return linked == ids->count || linked >= (size_t)kedge_run_size(dropin.kedge);
}

int persistent_find(const char *name, int limit, bool *any) {
  struct entries later = {0}, lone = {0};
  int found = -1;
  if ((*any = !dropin_everywhere(adopted_settle(name)))) return -1;
  *any = *directory && !dropin_everywhere(dropin.rank != 0 || newest_listed(name, limit, INHERITED_AND_SAVED) < 0);
  bool ok = *directory && (dropin.comm != MPI_COMM_NULL || list_ids(name, &lone));
  for (int version = limit; ok; version--) {
    if (dropin.rank == 0) version = newest_listed(name, version, INHERITED);
    if (dropin.comm != MPI_COMM_NULL) MPI_Bcast(&version, 1, MPI_INT, 0, dropin.comm);
    if (version < 0) break;
    /* Lone processes read one directory, so they all pass over the same versions. */
    bool only_link = is_only_link(name, version, &later), agreed = is_saved_by_all(name, version, &lone);
    if (agreed && dropin_everywhere(only_link && read_version(name, version, NULL)) && is_of_one_run(name, version)) {
      found = version;
      break;
    }
    dropin_tell("version %d of %s in %s is not whole for every rank", version, name, directory);
    if (agreed && dropin.comm == MPI_COMM_NULL) break; /* the others would not follow */
  }
  entries_clear(&later);
  entries_clear(&lone);
  return found;
}
