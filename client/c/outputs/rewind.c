/* Marks an appended file, and brings it back to a mark. Nothing is ever deleted: what is cut
 * from NAME goes to NAME.cut-N, and events.c lists it. Undoing the cuts, newest first, gives each earlier version of the file. */
#include "../base/base.h"
#include "events.h"
#include "../base/ulimits.h"

#include <inttypes.h>
#include <stdarg.h>

/* A format that is no plain stream keeps a count in its header, or an index at its end. */
enum { SAMPLE_BYTES = 16 << 10, PIECE = 1 << 20, OUT_OF_REACH = INT_MAX / 2, NO_CUT = -1, NO_VERSION = -1, UNREADABLE = -2 };

#define COPY_PATIENCE (600 * SECOND)

#define NOT_A_STREAM \
  "is a NetCDF or HDF5 file, which no cut leaves whole; do not give it as an output, and either take each record's index from the step, " \
  "or write a file for each period: see docs/reference/outputs.md"

/* Version 0 is the file as it is. Version i is what it was before its i-th latest cut. */
struct past {
  int fd; /* of version 0 */
  int versions;
  const char *name; /* by which the cuts go */
  struct undone_cut {
    int64_t number, from; /* its file has the version's bytes from there on; earlier ones are those of the next newer version */
    ino_t inode;
    bool moved; /* it took the whole file away, after that was marked */
  } *cuts;      /* oldest first */
  int listed;   /* how many those are */
  int uncut;        /* the newest version whose marked bytes nothing has cut yet; it may be out of reach */
  bool begun_anew;  /* by a run that found the marked file gone */
  const char *file; /* of version 0 */
};

int kdg_say(char *text, int code, const char *format, ...) {
  va_list arguments;
  va_start(arguments, format);
  vsnprintf(text, KEDGE_ERROR_BYTES, format, arguments);
  va_end(arguments);
  return code;
}

int kdg_output_error(char *text, const char *action, const char *path) {
  return kdg_say(text, KEDGE_ESYSTEM, "cannot %s the output \"%s\": %s", action, path, kdg_strerror(errno));
}

static struct undone_cut *cut_of(const struct past *p, int version) { return &p->cuts[p->listed - version]; }

/* Where some of a version's bytes lie. Cuts may outnumber the descriptors, so each is open only while it is read. */
struct piece_of_past {
  int fd, opened;
  int64_t from, until;
};

static struct piece_of_past open_piece(const struct past *p, int version, int64_t at, int64_t until) {
  char kept[CUT_PATH_BYTES];
  for (; version && at < cut_of(p, version)->from; version--) until = (int64_t)kdg_min((uint64_t)until, (uint64_t)cut_of(p, version)->from);
  if (!version) return (struct piece_of_past){p->fd, -1, 0, until};
  snprintf(kept, sizeof kept, "%s.cut-%" PRId64, p->name, cut_of(p, version)->number);
  int fd = open(kept, O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  return (struct piece_of_past){fd < 0 ? UNREADABLE : fd, fd, cut_of(p, version)->from, until};
}

/* Returns 1, or 0 if the version ends too soon, or -1. */
static int read_version(const struct past *p, int version, char *to, int64_t bytes, int64_t at) {
  while (bytes) {
    struct piece_of_past piece = open_piece(p, version, at, at + bytes);
    ssize_t got = piece.fd == UNREADABLE ? -1 : piece.fd < 0 ? 0 : pread(piece.fd, to, (size_t)(piece.until - at), at - piece.from);
    kdg_close(&piece.opened);
    if (got <= 0) return (int)got;
    to += got, at += got, bytes -= got;
  }
  return 1;
}

/* Sums the two ends of a version's first bytes. Returns as read_version. */
static int sample(const struct past *p, int version, int64_t bytes, uint64_t *sum, bool *stream) {
  static const char *const magic[] = {"CDF\1", "CDF\2", "CDF\5", "\211HDF\r\n\032\n", "\016\3\023\1"};
  char ends[2 * SAMPLE_BYTES];
  int64_t head = (int64_t)kdg_min((uint64_t)bytes, SAMPLE_BYTES), tail = (int64_t)kdg_min((uint64_t)(bytes - head), SAMPLE_BYTES);
  int got = read_version(p, version, ends, head, 0);
  if (got > 0) got = read_version(p, version, ends + head, tail, bytes - tail);
  if (got <= 0) return got;
  *sum = kdg_sample_sum(ends, (uint64_t)(head + tail)) | 1, *stream = true;
  for (size_t i = 0; i < sizeof magic / sizeof *magic; i++) *stream &= (size_t)head < strlen(magic[i]) || memcmp(ends, magic[i], strlen(magic[i]));
  return 1;
}

/* Adds a version's whole blocks before `end` to a mark's chain. Returns as read_version. */
static int sum_blocks(const struct past *p, int version, struct mark *mark, int64_t end) {
  if (end - mark->summed < SUMMED_BLOCK) return 1;
  char *piece = malloc(PIECE);
  int got = piece ? 1 : -1;
  while (got > 0 && end - mark->summed >= SUMMED_BLOCK) {
    int64_t bytes = (int64_t)kdg_down(kdg_min((uint64_t)(end - mark->summed), PIECE), SUMMED_BLOCK);
    if ((got = read_version(p, version, piece, bytes, mark->summed)) <= 0) break;
    for (int64_t at = 0; at < bytes; at += SUMMED_BLOCK) mark->chain = kdg_sum(mark->chain, piece + at, SUMMED_BLOCK);
    mark->summed += bytes;
  }
  free(piece);
  return got;
}

int64_t kdg_sum_further(int fd, struct mark *mark, int64_t most) {
  int64_t before = mark->summed;
  sum_blocks(&(struct past){.fd = fd}, 0, mark, mark->bytes - before < most ? mark->bytes : before + most);
  return mark->summed - before;
}

/* Returns as read_version. A run that restores again may make a mark with the same key. */
static int has_listed_sum(const struct past *p, int version, struct mark mark) {
  char line[128];
  int64_t key;
  uint64_t chain;
  struct mark whole = mark;
  int got = 1;
  FILE *events = mark.sum && mark.bytes - mark.summed >= SUMMED_BLOCK ? kdg_open_marks(p->name, "sums", "r") : NULL;
  while (events && fgets(line, sizeof line, events)) {
    if (sscanf(line, "sum %" SCNd64 " %" SCNu64, &key, &chain) != 2 || key != kdg_key_of_mark(mark)) continue;
    if ((got = sum_blocks(p, version, &whole, mark.bytes)) <= 0 || (got = whole.chain == chain)) break;
  }
  if (events) fclose(events);
  return got;
}

/* Whether a version begins with the marked bytes. Returns as read_version. */
static int has_mark(const struct past *p, int version, struct mark mark, bool *stream) {
  struct mark own = {0};
  int got = sample(p, version, mark.bytes, &own.sum, stream);
  if (got <= 0 || (mark.sum && own.sum != mark.sum)) return got < 0 ? got : 0;
  got = sum_blocks(p, version, &own, mark.summed);
  return got <= 0 ? got : own.chain == mark.chain ? has_listed_sum(p, version, mark) : 0;
}

bool kdg_begins_with_mark(const char *name, int fd, struct mark mark) { return has_mark(&(struct past){.fd = fd, .name = name}, 0, mark, &(bool){0}) > 0; }

int kdg_quietly(int fd) {
  if (fd >= 0) fcntl(fd, F_SETFL, O_NONBLOCK | O_NOATIME); /* only the file's owner may */
  return fd;
}

int kdg_open_output(const char *path, int *fd, struct stat *info, char text[KEDGE_ERROR_BYTES]) {
  *text = 0, *info = (struct stat){0};
  /* Another rank's probe counts as no file. Only root can open one. */
  if ((*fd = open(path, O_RDONLY | O_CLOEXEC | O_NONBLOCK)) < 0 && errno == EACCES && !stat(path, info) && !kdg_is_probe(info)) *fd = open(path, O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  if (kdg_quietly(*fd) >= 0 && fstat(*fd, info)) return kdg_output_error(text, "measure", path);
  if (kdg_is_probe(info) || (*fd < 0 && errno == ENOENT)) return kdg_close(fd), *info = (struct stat){0}, KEDGE_OK;
  if (*fd < 0) return kdg_output_error(text, "open", path);
  return S_ISREG(info->st_mode) ? KEDGE_OK : kdg_say(text, KEDGE_EINVAL, "the output \"%s\" is not a plain file; do not give it as an output", path);
}

int kdg_mark_file(const char *path, int fd, int64_t bytes, struct mark *mark, char text[KEDGE_ERROR_BYTES]) {
  struct stat info;
  bool stream;
  *mark = (struct mark){.bytes = NO_OUTPUT};
  if (fd < 0 || bytes == NO_OUTPUT) return KEDGE_OK;
  if (fstat(fd, &info)) return kdg_output_error(text, "measure", path);
  *mark = (struct mark){.bytes = bytes < 0 ? info.st_size : bytes, .inode = info.st_ino};
  char events[CUT_PATH_BYTES];
  kdg_name_events(events, path);
  if (!stat(events, &info)) mark->events = info.st_size;
  else if (errno != ENOENT && errno != ENAMETOOLONG) return kdg_output_error(text, "find the cuts of", path);
  int got = sample(&(struct past){.fd = fd}, 0, mark->bytes, &mark->sum, &stream);
  if (got < 0) return kdg_output_error(text, "read", path);
  if (!got) return kdg_say(text, KEDGE_EMISMATCH, "the output \"%s\" has become shorter than %" PRId64 " bytes; only append to it", path, mark->bytes);
  return stream ? KEDGE_OK : kdg_say(text, KEDGE_EINVAL, "the output \"%s\" " NOT_A_STREAM, path);
}

int kdg_mark_output(const char *path, int64_t bytes, struct mark *mark, char text[KEDGE_ERROR_BYTES]) {
  struct stat info;
  *mark = (struct mark){.bytes = NO_OUTPUT};
  int fd, code = kdg_open_output(path, &fd, &info, text);
  if (!code) code = kdg_mark_file(path, fd, bytes, mark, text);
  kdg_close(&fd);
  return code;
}

static bool sync_through_directory(const char *path, int (*sync)(int)) {
  char directory[CUT_PATH_BYTES];
  snprintf(directory, sizeof directory, "%.*s.", directory_bytes(path), path);
  int fd = open(directory, O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  /* A directory may be closed to readers, and some file systems sync none. */
  bool synced = fd < 0 ? errno == EACCES : !sync(fd) || errno == EINVAL;
  kdg_close(&fd);
  return synced;
}

bool kdg_sync_directory(const char *path) { return sync_through_directory(path, fsync); }

bool kdg_sync_file_system(const char *path) { return sync_through_directory(path, syncfs) || errno == ENOENT; }

bool kdg_sync_name(const char *path) {
  char real[PATH_MAX];
  return realpath(path, real) && kdg_sync_directory(real);
}

static bool has_bytes(const char *path, int64_t cut) {
  char kept[CUT_PATH_BYTES];
  struct stat info;
  snprintf(kept, sizeof kept, "%s.cut-%" PRId64, path, cut);
  return !stat(kept, &info) && info.st_size;
}

static bool list_cut(struct past *p, struct undone_cut cut) {
  bool full = !(p->listed & (p->listed - 1));
  struct undone_cut *cuts = full ? realloc(p->cuts, (2 * (size_t)p->listed + 1) * sizeof cut) : p->cuts;
  if (cuts) p->cuts = cuts, cuts[p->listed++] = cut;
  return cuts;
}

/* Adds the versions back to where the file was last begun anew, as far as their cuts are still there. */
static int read_past(const char *path, struct mark mark, struct past *p, char *text) {
  int64_t first, just_moved = NO_CUT;
  uint64_t second;
  char line[128], kept[CUT_PATH_BYTES];
  int code = KEDGE_OK;
  FILE *events = kdg_open_events(p->name = path, "re");
  while (!code && events && fgets(line, sizeof line, events)) {
    if (sscanf(line, "away %" SCNd64 " %" SCNu64, &first, &second) == 2)
      p->listed = 0, p->uncut = mark.bytes > 0 ? OUT_OF_REACH : 0, p->begun_anew = first == mark.bytes && second == mark.sum;
    bool moving = sscanf(line, "moved %" SCNd64, &first) == 1 && has_bytes(path, first);
    bool cutting = sscanf(line, "cut %" SCNd64 " %" SCNu64, &first, &second) == 2 && second <= INT64_MAX;
    if (moving || (cutting && first != just_moved)) {
      struct undone_cut cut = {.number = first, .from = moving ? 0 : (int64_t)second, .moved = moving && ftell(events) > mark.events};
      if (!list_cut(p, cut)) code = kdg_output_error(text, "list the cuts of", path);
      p->uncut += p->uncut || cut.from < mark.bytes;
    }
    just_moved = moving ? first : NO_CUT;
  }
  if (events) fclose(events);
  for (struct stat info; p->versions <= p->listed; cut_of(p, p->versions++)->inode = info.st_ino) {
    snprintf(kept, sizeof kept, "%s.cut-%" PRId64, path, cut_of(p, p->versions)->number);
    if (stat(kept, &info)) break;
  }
  return code;
}

bool kdg_copy_bytes(int from, int64_t at, int64_t end, int to, int64_t to_at) {
  /* This clones the bytes, or copies them on the server, where the file system can. It refuses to cross file systems. */
  while (at < end && copy_file_range(from, &at, to, &to_at, (size_t)(end - at), 0) > 0) continue;
  char *piece = at < end ? malloc(PIECE) : NULL;
  for (ssize_t bytes; piece && at < end; at += bytes, to_at += bytes) {
    errno = ENODATA;
    if ((bytes = pread(from, piece, kdg_min((uint64_t)(end - at), PIECE), at)) <= 0 || (bytes = pwrite(to, piece, (size_t)bytes, to_at)) <= 0) break;
  }
  free(piece);
  return at >= end;
}

/* Writes a version's bytes from `at` up to `end` at the end of a file, and syncs it. */
static bool append_version(const struct past *p, int version, int64_t at, int64_t end, int fd) {
  for (int64_t to_at = lseek(fd, 0, SEEK_END); at < end;) {
    struct piece_of_past piece = open_piece(p, version, at, end);
    bool copied = piece.fd != UNREADABLE && kdg_copy_bytes(piece.fd, at - piece.from, piece.until - piece.from, fd, to_at);
    kdg_close(&piece.opened);
    if (!copied) return false;
    to_at += piece.until - at, at = piece.until;
  }
  return !fsync(fd);
}

/* Opens for writing the file that was examined, or a new one if there was none. A process that is
 * frozen from then on cannot change the copy that a later launch puts in the file's place. */
static int open_examined(const struct past *p, int version, const struct stat *info) {
  struct stat own;
  if (p->fd < 0) {
    struct piece_of_past first = open_piece(p, version, 0, 1);
    int made = kdg_create_like(p->file, first.fd);
    kdg_close(&first.opened);
    if (made >= 0 || errno != EEXIST) return made;
  }
  int fd = open(p->file, O_WRONLY | O_APPEND | O_CLOEXEC | O_NONBLOCK | (p->fd < 0 ? O_CREAT : 0), 0600);
  if (fd < 0 || (!fstat(fd, &own) && (p->fd < 0 ? !own.st_size && kedge_is_own(&own, p->file) : own.st_ino == info->st_ino))) return fd;
  close(fd);
  return errno = ESTALE, -1;
}

/* A move's line comes before its file has bytes, so it would claim any later cut that got its number. */
static int first_cut_number(const char *path) {
  int first = 1, moved;
  char line[128];
  FILE *events = kdg_open_events(path, "re");
  while (events && fgets(line, sizeof line, events))
    if (sscanf(line, "moved %9d", &moved) == 1 && moved >= first) first = moved + 1;
  if (events) fclose(events);
  return first;
}

/* Only the directory that such a link leads to may have kept others out, and the cuts lie beside the link. */
static bool is_users_link(const char *name) {
  char target[PATH_MAX] = "";
  const char *slash = readlink(name, target, sizeof target - 1) > 0 ? strchr(target, '/') : NULL, *home = strstr(target, ".kedge/");
  return *target && !(home && home + strlen(".kedge") == slash);
}

/* Creates the first free PATH.cut-N. */
static int new_cut(const char *path, int source, char kept[CUT_PATH_BYTES], int *number) {
  for (*number = first_cut_number(path);; ++*number) {
    snprintf(kept, CUT_PATH_BYTES, "%s.cut-%d", path, *number);
    int fd = kdg_create_like(kept, is_users_link(path) ? -1 : source);
    if (fd >= 0 || errno != EEXIST) return fd;
  }
}

/* Moves what lies from `offset` on to a new cut, or with NO_OUTPUT the file itself, for which writer may be -1. */
static int cut(const char *path, const struct past *p, const struct stat *info, int writer, int64_t offset, char *text) {
  char kept[CUT_PATH_BYTES];
  int number, fd = new_cut(path, p->fd, kept, &number);
  if (fd < 0) return kdg_output_error(text, "cut back", path);
  bool whole = offset == NO_OUTPUT, copied = whole ? kdg_add_event(path, "moved", number, 0) && !rename(path, kept) : append_version(p, 0, offset, info->st_size, fd);
  bool done = copied && kdg_add_event(path, "cut", number, whole ? 0 : (uint64_t)offset) && (whole || (!ftruncate(writer, offset) && !fsync(writer)));
  int code = done ? KEDGE_OK : kdg_output_error(text, "cut back", path);
  if (!copied && !whole) unlink(kept); /* a line may name the other, so no later cut must get its number */
  close(fd);
  if (code) return code;
  if (whole) return kdg_say(text, KEDGE_OK, "moved %s, which was begun after the checkpoint, to %s", path, kept);
  return kdg_say(text, KEDGE_OK, "cut %s back to %" PRId64 " bytes; the rest is in %s", path, offset, kept);
}

/* Makes the file the first bytes of a version. */
static int bring_back(const char *path, const struct past *p, const struct stat *info, int version, int64_t bytes, char *text) {
  int64_t common = bytes;
  for (int i = 1; i <= version; i++) common = (int64_t)kdg_min((uint64_t)common, (uint64_t)cut_of(p, i)->from);
  if (info->st_size < common) return kdg_say(text, KEDGE_EMISMATCH, "the output \"%s\" has been shortened; put it back, or move it away to begin a new one", path);
  if (info->st_size == bytes && common == bytes) return KEDGE_OK;
  if (p->file != path) kdg_show_events(path, true);
  int fd = open_examined(p, version, info);
  if (fd < 0) return kdg_output_error(text, "write to", path);
  int code = info->st_size > common ? cut(path, p, info, fd, common, text) : KEDGE_OK;
  if (code || common == bytes) return close(fd), code;
  /* From here the versions' bytes past `common` all come from cuts, so the file itself is not read. */
  code = append_version(p, version, common, bytes, fd) ? KEDGE_OK : kdg_output_error(text, "put back", path);
  kdg_close(&fd);
  return code ? code : kdg_say(text, KEDGE_OK, "put back %" PRId64 " bytes of %s that an earlier restore had cut", bytes - common, path);
}

/* For a file that was begun after the checkpoint. */
static int move_aside(const char *path, const struct past *p, const struct stat *info, char *text) {
  if (!info->st_size) return KEDGE_OK;
  /* The job must go on writing where a link points, or to the file that it has open. */
  char real[PATH_MAX];
  bool stays = p->file != path || readlink(path, &(char){0}, 1) > 0 || (realpath(path, real) && kdg_is_open_here(real, OPEN_TO_WRITE));
  return stays ? bring_back(path, p, info, 0, 0, text) : cut(path, p, info, -1, NO_OUTPUT, text);
}

/* Returns the newest version that can be cut at the mark, or NO_VERSION, or UNREADABLE with errno set. */
static int find_version(const struct past *p, struct mark mark) {
  bool found = p->fd >= 0;
  /* A length alone cannot tell one version from another. But only release 0.2.0 saved no sum, so such a mark is older than every event. */
  for (int version = mark.sum ? 0 : p->uncut; version < p->versions && (mark.sum || version == p->uncut); version++) {
    /* A missing file comes back only if it was Kedge that moved it. What was cut from it before is its own too.
     * Only its inode shows a move that has no line. */
    found = found || (version && (cut_of(p, version)->moved || cut_of(p, version)->inode == mark.inode));
    if (!found) continue;
    bool stream;
    int got = has_mark(p, version, mark, &stream);
    if (got < 0) return UNREADABLE;
    if (got && (stream || !read_version(p, version, &(char){0}, 1, mark.bytes))) return version;
  }
  return NO_VERSION;
}

static int refuse_unmarked(const char *path, struct mark mark, const struct past *p, char *text) {
  struct mark now;
  if (kdg_mark_file(path, p->fd, WHOLE_OUTPUT, &now, text) == KEDGE_EINVAL) return KEDGE_EMISMATCH;
  if (!mark.sum && p->uncut >= p->versions)
    return kdg_say(text, KEDGE_EMISMATCH, "the output \"%s\" has been cut or begun anew since the checkpoint, which knows only its length; move it away to begin a new one, "
                   "or put the old one back and delete the .kedge-cuts file beside it", path);
  return kdg_say(text, KEDGE_EMISMATCH, "the output \"%s\" has %" PRId64 " bytes, and does not begin with the %" PRId64 " that it had at the checkpoint; put it back, "
                 "or move it away to begin a new one. Open an output only after the restore, and only append to it", path, now.bytes, mark.bytes);
}

static int note_away(const char *path, struct mark mark, const struct past *p, char *text) {
  if (mark.bytes <= 0 || p->begun_anew) return KEDGE_OK;
  if (p->file != path) kdg_show_events(path, true);
  return kdg_add_event(path, "away", mark.bytes, mark.sum) || errno == ENOENT ? KEDGE_OK : kdg_output_error(text, "note", path);
}

static int rewind_to(const char *path, struct mark mark, const struct past *p, const struct stat *info, char *text) {
  if (mark.bytes == NO_OUTPUT) return move_aside(path, p, info, text);
  int version = find_version(p, mark);
  if (version == UNREADABLE) return kdg_output_error(text, "read", path);
  if (version != NO_VERSION) return bring_back(path, p, info, version, mark.bytes, text);
  if (p->fd < 0) return note_away(path, mark, p, text);
  return p->begun_anew ? move_aside(path, p, info, text) : refuse_unmarked(path, mark, p, text);
}

int kdg_rewind_file(const char *name, const char *file, struct mark mark, char text[KEDGE_ERROR_BYTES]) {
  struct past p = {.versions = 1, .file = file};
  struct stat info;
  int code = kdg_open_output(file, &p.fd, &info, text);
  if (!code) code = read_past(name, mark, &p, text);
  if (!code) code = rewind_to(name, mark, &p, &info, text);
  free(p.cuts);
  kdg_close(&p.fd);
  return code;
}

int kdg_rewind_output(const char *path, struct mark mark, char text[KEDGE_ERROR_BYTES]) { return kdg_rewind_file(path, path, mark, text); }

int kdg_copy_marked(const char *name, int from, struct mark mark, int to, int64_t *common, char text[KEDGE_ERROR_BYTES]) {
  struct past p = {.versions = 1, .fd = from};
  int code = read_past(name, mark, &p, text);
  if (code) return free(p.cuts), code;
  int version = find_version(&p, mark);
  if (version == UNREADABLE) code = kdg_output_error(text, "read", name);
  else if (version == NO_VERSION) code = p.begun_anew ? KEDGE_NONE : refuse_unmarked(name, mark, &p, text);
  else if (!append_version(&p, version, 0, mark.bytes, to))
    code = kdg_say(text, KEDGE_ESYSTEM, "cannot copy the output \"%s\" for this run: %s; make room for its %" PRId64 " bytes, or mend its file system", name,
                   kdg_strerror(errno), mark.bytes);
  *common = code ? 0 : mark.bytes;
  for (int i = 1; i <= version; i++) *common = (int64_t)kdg_min((uint64_t)*common, (uint64_t)cut_of(&p, i)->from);
  free(p.cuts);
  return code;
}

int kdg_note_away(const char *name, struct mark mark, char text[KEDGE_ERROR_BYTES]) {
  struct past p = {.versions = 1};
  int code = read_past(name, mark, &p, text);
  free(p.cuts);
  return code ? code : note_away(name, mark, &p, text);
}

/* Gives an open file the name of a new cut, and returns its number, or 0 where links cannot be made. */
static int link_cut(const char *name, int fd) {
  char own[64], kept[CUT_PATH_BYTES];
  snprintf(own, sizeof own, "/proc/thread-self/fd/%d", fd);
  for (int number = first_cut_number(name);; number++) {
    snprintf(kept, sizeof kept, "%s.cut-%d", name, number);
    if (!linkat(AT_FDCWD, own, AT_FDCWD, kept, AT_SYMLINK_FOLLOW)) return number;
    if (errno != EEXIST) return 0;
  }
}

int kdg_keep_rest(const char *name, int fd, int64_t offset, unsigned how, char text[KEDGE_ERROR_BYTES]) {
  char kept[CUT_PATH_BYTES];
  struct stat info;
  if (fstat(fd, &info)) return kdg_output_error(text, "measure", name);
  if (info.st_size <= offset) return KEDGE_OK;
  int number = offset || !(how & KEEP_ITSELF) || is_users_link(name) ? 0 : link_cut(name, fd), code = KEDGE_OK;
  if (!number) {
    int to = new_cut(name, fd, kept, &number);
    if (to < 0 || !kdg_copy_bytes(fd, offset, info.st_size, to, 0) || fsync(to)) code = kdg_output_error(text, "cut back", name);
    if (code && to >= 0) unlink(kept);
    kdg_close(&to);
  }
  if (code) return code;
  if (how & KEEP_LISTED) kdg_show_events(name, true);
  bool named = how & KEEP_LISTED ? kdg_add_event(name, "cut", number, (uint64_t)offset) : kdg_sync_directory(name);
  return named ? KEDGE_OK : kdg_output_error(text, "cut back", name);
}

static int64_t count_equal(int a, int64_t a_at, int b, int64_t b_at, int64_t bytes) {
  char x[SAMPLE_BYTES], y[SAMPLE_BYTES];
  int64_t done = 0;
  for (ssize_t got; done < bytes; done += got) {
    if ((got = pread(a, x, kdg_min((uint64_t)(bytes - done), sizeof x), a_at + done)) <= 0 || (got = pread(b, y, (size_t)got, b_at + done)) <= 0) break;
    if (!memcmp(x, y, (size_t)got)) continue;
    for (size_t i = 0; x[i] == y[i]; i++) done++;
    break;
  }
  return done;
}

bool kdg_are_equal(int a, int64_t a_at, int b, int64_t b_at, int64_t bytes) { return count_equal(a, a_at, b, b_at, bytes) >= bytes; }

int64_t kdg_common_bytes(int a, int b, int64_t most) { return count_equal(a, 0, b, 0, most); }

bool kdg_are_zeros(int fd, int64_t at, int64_t end) {
  static const char zeros[SUMMED_BLOCK];
  char block[sizeof zeros];
  for (ssize_t got; at < end; at += got)
    if ((got = pread(fd, block, kdg_min((uint64_t)(end - at), sizeof block), at)) <= 0 || memcmp(block, zeros, (size_t)got)) return false;
  return true;
}

int kdg_keep_unless_begins(const char *name, int fd, int longer, unsigned how, char text[KEDGE_ERROR_BYTES]) {
  struct stat info;
  return !fstat(fd, &info) && kdg_are_equal(fd, 0, longer, 0, info.st_size) ? KEDGE_OK : kdg_keep_rest(name, fd, 0, how, text);
}

/* See internal/run/scriptfiles.go. */
static bool is_scripts(const char *real) {
  const char *listed = kdg_env("KEDGE_SCRIPT_FILES");
  char hash[17];
  snprintf(hash, sizeof hash, "%016" PRIx64, kdg_hash(0, real));
  return listed && (!strcmp(listed, "all") || strstr(listed, hash));
}

/* Each launch has its own name for the copy, so that a frozen rank cannot rename a later launch's. */
static void name_copy(char copy[CUT_PATH_BYTES], const char *real, int64_t launch) {
  snprintf(copy, CUT_PATH_BYTES, "%.*s.kedge-copy.%" PRId64 ".%.220s", directory_bytes(real), real, launch, real + directory_bytes(real));
}

/* Returns the last launch that began a copy, or 0. */
static int64_t last_copier(const char *real, bool *finished) {
  int64_t launch = 0;
  int done = 0;
  char line[128];
  FILE *events = kdg_open_events(real, "re");
  while (events && fgets(line, sizeof line, events)) sscanf(line, "copy %" SCNd64 " %d", &launch, &done);
  if (events) fclose(events);
  *finished = done;
  return launch;
}

/* Waits for another rank's copy to leave its name, for as long as it grows. */
static bool await_copy(const char *copy) {
  struct stat info;
  int64_t size = -1, deadline = 0;
  for (useconds_t pause = 1000; !stat(copy, &info); usleep(pause = (useconds_t)kdg_min(2 * pause, 200000))) {
    if (info.st_size != size) size = info.st_size, deadline = kdg_after(COPY_PATIENCE);
    if (kdg_now() > deadline) return errno = ETIMEDOUT, false;
  }
  return errno == ENOENT || errno == ESTALE;
}

/* Several ranks may protect one file. The one that creates the copy fills it, and the others wait until it is in place. */
static bool copy_once(const char *real, const struct past *p, const struct stat *info, int64_t launch) {
  char copy[CUT_PATH_BYTES], stale[CUT_PATH_BYTES];
  name_copy(copy, real, launch);
  int fd = kdg_create_like(copy, p->fd);
  if (fd < 0 && (errno != EEXIST || !await_copy(copy))) return false;
  bool finished;
  int64_t last = last_copier(real, &finished);
  bool done = last == launch && finished, renamed = false;
  if (fd < 0) return errno = ECANCELED, done;
  if (!done) {
    name_copy(stale, real, last);
    if (last != launch) unlink(stale); /* of a restore that was cut short */
    renamed = kdg_add_event(real, "copy", launch, 0) && append_version(p, 0, 0, info->st_size, fd) && kdg_add_event(real, "copy", launch, 1) && !rename(copy, real);
    done = renamed && kdg_sync_directory(real);
  }
  int error = errno;
  kdg_close(&fd);
  if (!renamed) unlink(copy);
  return errno = error, done;
}

int kdg_renew_output(const char *path, int64_t launch, char text[KEDGE_ERROR_BYTES]) {
  char real[PATH_MAX];
  *text = 0;
  if (!realpath(path, real)) return errno == ENOENT ? KEDGE_OK : kdg_output_error(text, "find", path);
  /* A program or script that opened it before the restore would write to the old file for ever. */
  if (kdg_is_open_here(real, OPEN_AT_ALL) || is_scripts(real)) return KEDGE_OK;
  struct past p = {.versions = 1};
  struct stat info;
  int code = kdg_open_output(path, &p.fd, &info, text);
  if (!code && p.fd >= 0 && !copy_once(real, &p, &info, launch))
    code = kdg_say(text, KEDGE_ESYSTEM, "cannot copy the output \"%s\", which ranks of a lost node may still have open: %s; "
               "make room for a copy, or run again once those ranks have ended", path, kdg_strerror(errno));
  kdg_close(&p.fd);
  return code;
}
