#define _GNU_SOURCE
#include "writer.h"

#include <errno.h>
#include <inttypes.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

bool print_path(char path[PATH_MAX], const char *format, ...) {
  va_list arguments;
  va_start(arguments, format);
  int length = vsnprintf(path, PATH_MAX, format, arguments);
  va_end(arguments);
  return length < PATH_MAX || dropin_fail("the path %.200s is over %d bytes; shorten it", path, PATH_MAX - 1);
}

bool canonical(const char *name, char path[PATH_MAX]) {
  char dir[PATH_MAX], real[PATH_MAX];
  const char *last = basename(name);
  if (!print_path(dir, "%.*s.", (int)(last - name), name)) return false;
  if (!realpath(dir, real)) return print_path(path, "%s", name);
  return print_path(path, "%s/%s", strcmp(real, "/") ? real : "", last);
}

static bool note_path(const char *directory, const char *original, char path[PATH_MAX]) {
  return print_path(path, "%s/.kedge-writers/%" PRIx64, directory, hash_of(original));
}

bool writer_note(const char *directory, const struct writer *w) {
  char path[PATH_MAX], home[PATH_MAX], text[2 * PATH_MAX];
  if (!note_path(directory, w->path, path) || !dropin_make_parents(path)) return false;
  if (!realpath(directory, home)) return dropin_fail("look at %s: %m", directory);
  int bytes = snprintf(text, sizeof text, "%d %" PRIx64 " %d %" PRId64 " %" PRId64 " %s\n%s", w->state, w->token, w->version, w->bytes,
                       w->mtime_ns, w->name, home);
  return dropin_write_file(path, (unsigned)dropin.rank, text, (size_t)bytes);
}

static struct writer read_note(const char *directory, const char *original, char home[PATH_MAX]) {
  char path[PATH_MAX];
  struct writer w = {.state = PLACING};
  *home = 0;
  if (!print_path(w.path, "%s", original) || !note_path(directory, original, path)) return w;
  FILE *file = fopen(path, "re");
  if (!file) return w.state = errno == ENOENT ? NOT_NOTED : PLACING, w;
  int state;
  if (fscanf(file, "%d %" SCNx64 " %d %" SCNd64 " %" SCNd64 " %127s ", &state, &w.token, &w.version, &w.bytes, &w.mtime_ns, w.name) == 6 &&
      (state == PLACED || state == SAVED))
    w.state = state;
  home[fread(home, 1, PATH_MAX - 1, file)] = 0;
  fclose(file);
  return w;
}

struct writer writer_of(const char *directory, const char *path) { return read_note(directory, path, (char[PATH_MAX]){0}); }

/* Where path is now, if it has moved or been copied along with a directory that was at `from` and is at `to`. */
static bool moved_along(const char *path, char *from, char *to, char moved[PATH_MAX]) {
  for (char *a, *b;; *a = *b = 0) {
    size_t length = strlen(from);
    if (!strncmp(path, from, length) && path[length] == '/') return print_path(moved, "%s%s", to, path + length);
    if (!(a = strrchr(from, '/')) || !(b = strrchr(to, '/')) || strcmp(a, b)) return false;
  }
}

struct writer writer_behind(const char *directory, const char *link) {
  char target[PATH_MAX] = "", path[PATH_MAX], was[PATH_MAX], home[PATH_MAX];
  if (readlink(link, target, sizeof target - 1) < 0 || !(*target == '/' ? canonical(target, path) : realpath(link, path) != NULL))
    return (struct writer){.state = PLACING};
  struct writer w = read_note(directory, path, was);
  if (w.state == NOT_NOTED || (realpath(directory, home) && !strcmp(home, was))) return w;
  if (!realpath(directory, home) || !moved_along(path, was, home, w.path) || access(w.path, F_OK) != 0) {
    /* Two jobs may share the link's file, and each knows only of its own writes. */
    strcpy(w.path, path);
    w.token = 0;
    return w;
  }
  struct writer since = writer_of(directory, w.path);
  return since.state == NOT_NOTED ? w : since;
}

bool writer_has_stamp(const struct writer *w, const struct stat *info) { return has_stamp(w->bytes, w->mtime_ns, info); }
