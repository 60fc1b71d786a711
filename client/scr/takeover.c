/* A checkpoint that the job takes over has no list of files here. What its restart routes is entered in the table
 * of writers, so that the restart from a later checkpoint is not given one of those files for an input. */
#define _GNU_SOURCE
#include <dirent.h>
#include <stdio.h>
#include <stdlib.h>

#include "own.h"

static struct list routed;

bool takeover_route(const char *key, const char *path) {
  struct stat info;
  if (lstat(path, &info) != 0 || !S_ISREG(info.st_mode)) return true;
  struct writer w = {path_hash(key), 0, TAKEN_OVER, info.st_size, dropin_mtime_ns(&info), PLACED, 0};
  return list_add(&routed, &w, sizeof w);
}

/* The real library's map has each file's path below the prefix. That ends with a zero byte, and may follow the last byte of a count. */
static bool read_map(const char *path, struct list *named) {
  FILE *map = fopen(path, "re");
  char *text = NULL, key[KEY_BYTES];
  bool ok = map || dropin_fail("read %s: %m", path);
  for (size_t room = 0; ok && getdelim(&text, &room, 0, map) > 0;)
    for (int skipped = 0; skipped < 2 && text[skipped]; skipped++) {
      snprintf(key, sizeof key, "prefix/%s", text + skipped);
      ok = ok && list_add(named, &(uint64_t){path_hash(key)}, sizeof(uint64_t));
    }
  free(text);
  if (map) fclose(map);
  return ok;
}

/* Reads each scr.dataset.N/rank2file* below a directory. */
static bool read_maps(const char *path, struct list *named) {
  DIR *dir = opendir(path);
  bool ok = true;
  for (struct dirent *e; ok && dir && (e = readdir(dir));) {
    char below[PATH_MAX];
    snprintf(below, sizeof below, "%s/%s", path, e->d_name);
    if (!strncmp(e->d_name, UNNAMED, strlen(UNNAMED))) ok = read_maps(below, named);
    else if (!strncmp(e->d_name, "rank2file", strlen("rank2file"))) ok = read_map(below, named);
  }
  if (dir) closedir(dir);
  return ok;
}

bool takeover_finish(bool read) {
  char dir[SCR_MAX_FILENAME];
  struct list all = {0}, named = {0}, entered = {0};
  bool ok = list_share(&routed, &all, false) && (!all.bytes || (own_path("prefix/.scr", dir) && read_maps(dir, &named)));
  list_sort(&named, sizeof(uint64_t));
  FOR_EACH(struct writer, w, all)
    if (read && (!named.bytes || list_find(&named, w->path, sizeof w->path))) ok = ok && list_add(&entered, w, sizeof *w);
  list_clear(&routed);
  list_clear(&all);
  list_clear(&named);
  return writers_note(&entered, ok);
}
