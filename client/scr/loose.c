/* A route outside any dataset does not say whether it is for a read or a write. The next collective call compares the files,
 * and enters what has changed as an output. For a run that dies first, these links in ANNOUNCED tell its writes from later edits:
 *
 *   HASH.loose    OWNER BYTES MTIME_NS KEY    the first rank to route the path, and what it found there
 *   .HASH.OWNER   BYTES MTIME_NS              what that rank's agent found when it had died
 *   .HASH.shared                              another rank has routed the path too, and may have lived longer */
#define _GNU_SOURCE
#include <errno.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "history.h"
#include "own.h"

static struct dataset loose = {.where = IN_PLACE};
static char owner[20]; /* this process */

/* Of all that is at or below a path. */
struct stamp {
  uint64_t bytes, mtime_ns;
};

static struct stamp stamp_of(const struct list *present) {
  struct stamp sum = {0};
  FOR_EACH(struct writer, w, *present) sum.bytes += (uint64_t)w->bytes, sum.mtime_ns += (uint64_t)w->mtime_ns;
  return sum;
}

static bool is_same(struct stamp a, struct stamp b) { return a.bytes == b.bytes && a.mtime_ns == b.mtime_ns; }

static bool link_of(const char *key, const char *kind, char path[SCR_MAX_FILENAME]) {
  char name[96];
  snprintf(name, sizeof name, ANNOUNCED "/%s%" PRIx64 ".%s", strcmp(kind, LOOSE) ? "." : "", hash_of(key), kind);
  return own_path(name, path);
}

static bool read_link(const char *key, const char *kind, char text[64]) {
  char path[SCR_MAX_FILENAME];
  return link_of(key, kind, path) && readlink(path, memset(text, 0, 64), 63) > 0;
}

static bool remove_link(const char *key, const char *kind) {
  char path[SCR_MAX_FILENAME];
  return link_of(key, kind, path) && (unlink(path) == 0 || errno == ENOENT || dropin_fail("delete %s: %m", path));
}

static bool share(const char *key) {
  char link[SCR_MAX_FILENAME], text[64];
  return read_link(key, "shared", text) || (link_of(key, "shared", link) && (symlink("-", link) == 0 || errno == EEXIST || dropin_fail("create %s: %m", link)));
}

static bool announce(const char *key, const struct list *present) {
  char link[SCR_MAX_FILENAME], own[SCR_MAX_FILENAME], text[ANNOUNCEMENT_BYTES];
  struct stamp found = stamp_of(present);
  snprintf(text, sizeof text, "%s %" PRIu64 " %" PRIu64 " %s", owner, found.bytes, found.mtime_ns, key);
  if (!link_of(key, LOOSE, link) || !dropin_make_parents(link)) return false;
  FOR_EACH(struct writer, w, *present) outwait_stamp(w->mtime_ns);
  if (symlink(text, link) != 0) return errno == EEXIST ? share(key) : dropin_fail("create %s: %m", link);
  if (!add_string(&loose.announced, "%s", key) || !list_add(&loose.before, present->at, present->bytes) || !own_path(key, own) || !link_of(key, owner, link)) return false;
  kedge_note_at_death(dropin.kedge, link, own, found.bytes, found.mtime_ns);
  return true;
}

bool loose_announce(const char *name) {
  char key[KEY_BYTES], real[PATH_MAX], text[64];
  uint64_t random;
  /* Only what is there can be a checkpoint's. */
  if (!realpath(name, real) || holds_job(real)) return true;
  if (!key_of(name, key)) return false;
  if (!*owner && getentropy(&random, sizeof random) != 0) return dropin_fail("get random bytes: %m");
  if (!*owner) snprintf(owner, sizeof owner, "%016" PRIx64, random);
  if (read_link(key, LOOSE, text)) return (!strncmp(text, owner, strlen(owner)) || share(key)) && output_sync_announced();
  struct list present = {0};
  bool ok = output_list_present(key, UNKNOWN, &present) && announce(key, &present);
  list_clear(&present);
  return ok && output_sync_announced();
}

bool loose_finish(uint64_t after, bool *wrote) {
  if (!on_any_rank(loose.announced.bytes > 0)) return true;
  bool ok = true;
  FOR_EACH_STRING(key, loose.announced) ok = ok && dataset_list_existing(&loose, key);
  ok = dropin_everywhere(ok) && output_enter(&loose, after, wrote);
  FOR_EACH_STRING(key, loose.announced) ok = ok && remove_link(key, LOOSE) && remove_link(key, "shared");
  if (loose.announced.bytes) kedge_note_at_death(dropin.kedge, "", "", 0, 0);
  dataset_clear(&loose);
  loose.where = IN_PLACE;
  *wrote = on_any_rank(*wrote || !ok);
  return dropin_everywhere(ok) || output_abandon();
}

bool loose_judge(const char *announcement, struct list *paths) {
  char first[sizeof owner], text[64];
  struct stamp routed, left;
  int key_at = 0;
  sscanf(announcement, "%16s %" SCNu64 " %" SCNu64 " %n", first, &routed.bytes, &routed.mtime_ns, &key_at);
  if (!key_at) return dropin_fail("a link in %s/.kedge-writing is damaged; remove that directory", prefix());
  const char *key = announcement + key_at;
  bool is_known = read_link(key, first, text) && sscanf(text, "%" SCNu64 " %" SCNu64, &left.bytes, &left.mtime_ns) == 2;
  if (is_known && !is_same(left, routed)) return output_list_present(key, DISTURBED, paths);
  if (is_known && !read_link(key, "shared", text)) return true;
  struct list present = {0};
  bool ok = output_list_present(key, DOUBTED, &present) && (is_same(stamp_of(&present), routed) || list_add(paths, present.at, present.bytes));
  list_clear(&present);
  return ok;
}
