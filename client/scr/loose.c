/* A route outside any dataset does not say whether it is for a read or a write. The next collective call compares the files,
 * and enters what has changed as an output. For a run that dies first, the first rank to route the path leaves a link in ANNOUNCED:
 *
 *   HASH.loose    LAUNCHER BYTES MTIME_NS KEY    the `kedge run` that started the rank, or 0, and what the rank found there
 *
 * Nobody edits a job's files between two launches of one `kedge run`, so a change is then the job's. After any other crash, the user is asked. */
#define _GNU_SOURCE
#include <errno.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "own.h"

static struct dataset loose = {.where = IN_PLACE};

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

static bool link_of(const char *key, char path[SCR_MAX_FILENAME]) {
  char name[96];
  snprintf(name, sizeof name, ANNOUNCED "/%" PRIx64 "." LOOSE, hash_of(key));
  return own_path(name, path);
}

static bool remove_link(const char *key) {
  char path[SCR_MAX_FILENAME];
  return link_of(key, path) && (unlink(path) == 0 || errno == ENOENT || dropin_fail("delete %s: %m", path));
}

static bool announce(const char *key, const char *link, const struct list *present) {
  char text[ANNOUNCEMENT_BYTES];
  struct stamp found = stamp_of(present);
  snprintf(text, sizeof text, "%016" PRIx64 " %" PRIu64 " %" PRIu64 " %s", runs_launcher(), found.bytes, found.mtime_ns, key);
  if (!output_make_announced()) return false;
  FOR_EACH(struct writer, w, *present) outwait_stamp(w->mtime_ns);
  if (symlink(text, link) != 0) return errno == EEXIST || dropin_fail("create %s: %m", link);
  return add_string(&loose.announced, "%s", key) && list_add(&loose.before, present->at, present->bytes);
}

bool loose_announce(const char *name) {
  char key[KEY_BYTES], real[PATH_MAX], link[SCR_MAX_FILENAME];
  /* Only what is there can be a checkpoint's. */
  if (!realpath(name, real) || holds_job(real)) return true;
  if (!key_of(name, key) || !link_of(key, link)) return false;
  struct list present = {0};
  bool ok = output_is_announced(link) || (output_list_present(key, UNKNOWN, &present) && announce(key, link, &present));
  list_clear(&present);
  return ok && output_sync_announced();
}

bool loose_finish(uint64_t after, bool *wrote) {
  if (!on_any_rank(loose.announced.bytes > 0)) return true;
  bool ok = true;
  FOR_EACH_STRING(key, loose.announced) ok = ok && dataset_list_existing(&loose, key);
  ok = dropin_everywhere(ok) && output_enter(&loose, after, wrote);
  FOR_EACH_STRING(key, loose.announced) ok = ok && remove_link(key);
  dataset_clear(&loose);
  loose.where = IN_PLACE;
  *wrote = on_any_rank(*wrote || !ok);
  return dropin_everywhere(ok) || output_abandon();
}

bool loose_judge(const char *announcement, struct list *paths) {
  uint64_t started_by;
  struct stamp routed;
  int key_at = 0;
  sscanf(announcement, "%" SCNx64 " %" SCNu64 " %" SCNu64 " %n", &started_by, &routed.bytes, &routed.mtime_ns, &key_at);
  if (!key_at) return dropin_fail("a link in %s/.kedge-writing is damaged; remove that directory", prefix());
  bool is_relaunch = started_by && started_by == runs_launcher();
  struct list present = {0};
  bool ok = output_list_present(announcement + key_at, is_relaunch ? DISTURBED : DOUBTED, &present);
  if (ok && !is_same(stamp_of(&present), routed)) ok = list_add(paths, present.at, present.bytes);
  list_clear(&present);
  return ok;
}
