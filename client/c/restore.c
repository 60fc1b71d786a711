/* Probing for a checkpoint, and restoring from it. */
#include "internal.h"

static const struct entry *find_saved(const kedge_t *k, const char *name, size_t guess) {
  const struct view *v = &k->saved;
  for (size_t i = 0; i < v->table->entries; i++) {
    const struct entry *e = &v->entries[(guess + i) % v->table->entries];
    if (!strcmp(v->names + e->name_at, name)) return e;
  }
  return NULL;
}

static int probe(kedge_t *k, kedge_info_t *info) {
  int fd = -1;
  kdg_lock(k);
  kdg_finish(k);
  kdg_unlock(k);
  kdg_free_table(&k->saved);
  k->probed = false;
  struct message m = {.kind = PROBE, .arg = {k->region_bytes}};
  int code = kdg_connect(k, 5 * SECOND, NEVER);
  if (!code) code = kdg_ask(k, &m, &fd, NEVER);
  if (!code) code = kdg_read_table(k, &k->saved, fd);
  kdg_close(&fd);
  if (code) return code;
  k->probed = true;
  k->saved_info = (kedge_info_t){(int64_t)m.arg[0], (int64_t)m.arg[1]};
  if (info) *info = k->saved_info;
  return kdg_fail(k, KEDGE_OK, "%s", m.text); /* what was passed over, if anything */
}

/* A program that overlooks a failed restore begins again at its first step, and
 * its checkpoints would push the real ones out. kedge_checkpoint refuses them. */
static int note_start(kedge_t *k, int code, bool has_state) {
  if (has_state) k->started = true, k->unrestored = false;
  else if (code < 0) k->unrestored = !k->started;
  return code;
}

int kedge_probe(kedge_t *k, kedge_info_t *info) {
  if (info) *info = (kedge_info_t){0};
  int code = kdg_usable(k);
  if (code) return code;
  code = probe(k, info);
  return note_start(k, code, code == KEDGE_NONE);
}

static int have_entries(kedge_t *k) {
  int code = kdg_usable(k);
  return code || k->saved.table ? code : kedge_probe(k, NULL);
}

int kedge_saved_size(kedge_t *k, const char *name, size_t *bytes) {
  int code = have_entries(k);
  if (code) return code;
  if (!name || !bytes) return kdg_fail(k, KEDGE_EINVAL, "kedge_saved_size needs a name, and somewhere to put the size");
  const struct entry *e = find_saved(k, name, 0);
  if (!e) return kdg_fail(k, KEDGE_EMISMATCH, "the checkpoint holds nothing named \"%s\" for rank %d; kedge_saved_entry lists what it has", name, k->rank);
  *bytes = e->bytes;
  return KEDGE_OK;
}

int kedge_saved_entry(kedge_t *k, size_t index, const char **name, size_t *bytes, int *is_file) {
  int code = have_entries(k);
  if (code) return code;
  if (index >= k->saved.table->entries) return kdg_fail(k, KEDGE_NONE, "the checkpoint holds %u regions and files for this rank", k->saved.table->entries);
  const struct entry *e = &k->saved.entries[index];
  if (name) *name = k->saved.names + e->name_at;
  if (bytes) *bytes = e->bytes;
  if (is_file) *is_file = e->is_file;
  return KEDGE_OK;
}

static int check_regions(kedge_t *k) {
  for (size_t i = 0; i < k->regions.count; i++) {
    const struct item *r = &k->regions.at[i];
    const struct entry *e = find_saved(k, r->name, i);
    if (!e || e->is_file)
      return kdg_fail(k, KEDGE_EMISMATCH, "the checkpoint has no region \"%s\" for rank %d; protect it after the restore instead", r->name, k->rank);
    if (e->bytes != r->bytes)
      return kdg_fail(k, KEDGE_EMISMATCH, "region \"%s\" of rank %d has %zu bytes, but %zu were saved; size it with kedge_saved_size", r->name,
                      k->rank, (size_t)r->bytes, (size_t)e->bytes);
    int code = kdg_check_access(k, r, true);
    if (code) return code;
  }
  return KEDGE_OK;
}

/* The shard as far as the agent has verified it. The rank copies that part while the rest arrives. */
struct staged {
  struct message reply;
  int fd;
  uint64_t verified;
  bool ended; /* by the agent, which expects no RESTORED */
};

/* Enough to make the round trip cheap. */
#define STRIDE (8 * (uint64_t)CHUNK)

static int stage(kedge_t *k, struct staged *s, uint64_t want) {
  kdg_close(&s->fd);
  s->reply = (struct message){.kind = STAGE, .arg = {kdg_min(want, k->saved.table->bytes)}};
  int code = kdg_ask(k, &s->reply, &s->fd, NEVER);
  s->verified = s->reply.arg[2];
  s->ended = code != KEDGE_OK;
  if (!code && s->reply.arg[1] < k->saved.table->bytes) return kdg_fail(k, KEDGE_ESYSTEM, "the agent staged too few bytes; use one version of Kedge for both");
  return code;
}

static int unpack_files(kedge_t *k, struct staged *s) {
  kdg_lock(k);
  struct mapping *buffer = kdg_map(k, &s->reply, s->fd);
  int code = buffer ? kdg_restore_files(k, buffer) : kdg_fail_errno(k, "map the restored shard");
  kdg_unlock(k);
  return code;
}

static int unpack_region(kedge_t *k, struct staged *s, const struct item *r, uint64_t offset) {
  int code = KEDGE_OK;
  for (uint64_t at = offset, end = offset + r->bytes; !code && at < end;) {
    if (s->verified <= at && (code = stage(k, s, at + STRIDE))) break;
    uint64_t bytes = kdg_min(end, s->verified) - at;
    kdg_lock(k);
    struct mapping *buffer = kdg_map(k, &s->reply, s->fd);
    if (buffer) {
      kdg_populate(buffer, at, bytes);
      kdg_stream(kdg_pointer(r->address + (at - offset)), buffer->base + at, bytes);
    } else {
      code = kdg_fail_errno(k, "map the restored shard");
    }
    kdg_unlock(k);
    at += bytes;
  }
  return code;
}

/* The files come first, so that one that cannot be written leaves the regions as they were. */
static int unpack(kedge_t *k, struct staged *s) {
  uint64_t all = k->saved.table->bytes, first = STRIDE;
  for (size_t i = 0; i < k->saved.table->entries; i++)
    if (k->saved.entries[i].is_file) first = all;
  int code = stage(k, s, first);
  if (!code) code = unpack_files(k, s);
  for (size_t i = 0; !code && i < k->regions.count; i++)
    code = unpack_region(k, s, &k->regions.at[i], find_saved(k, k->regions.at[i].name, i)->offset);
  return code || s->verified == all ? code : stage(k, s, all);
}

static int restore(kedge_t *k, kedge_info_t *info) {
  int code = kdg_connect(k, 5 * SECOND, NEVER);
  if (!code && !k->probed) code = probe(k, NULL);
  if (code) return code;
  k->probed = false;
  kdg_remove_folder(&k->reading);
  int failure = check_regions(k);
  if (!failure) {
    struct staged staged = {.fd = -1};
    failure = unpack(k, &staged);
    kdg_close(&staged.fd);
    if (staged.ended) return failure;
  }
  struct message done = {.kind = RESTORED, .code = failure};
  char own_error[sizeof k->error];
  strcpy(own_error, k->error);
  if (failure) strcpy(done.text, own_error);
  code = kdg_ask(k, &done, NULL, NEVER);
  if (failure) code = kdg_fail(k, failure, "%s", own_error);
  if (code) kdg_remove_folder(&k->reading);
  else if (info) *info = k->saved_info;
  return code;
}

int kedge_restore(kedge_t *k, kedge_info_t *info) {
  if (info) *info = (kedge_info_t){0};
  int code = kdg_usable(k);
  if (code) return code;
  code = restore(k, info);
  return note_start(k, code, code >= 0);
}
