/* The rank's share of the copy, and the end of a snapshot. Any call here may
 * find that it must void the snapshot, after which all of them do nothing. */
#include "internal.h"

#include <sys/uio.h>

/* About two copies of a chunk. A worker that takes longer has lost its core. */
#define WORKER_PATIENCE MILLISECOND

enum { READ_AHEAD = 3 }; /* chunks */

static const struct range everything = {0, UINT64_MAX}, nothing = {0, 0};

static bool is_open(const kedge_t *k) { return k->snapshot.view.table; }

static void end_snapshot(kedge_t *k, enum phase phase) {
  struct snapshot *s = &k->snapshot;
  s->view.table->stall_ns = k->stall;
  s->view.table->phase = phase;
  kdg_send_notice(k);
  kdg_free_table(&s->view);
  *s = (struct snapshot){0};
  k->ended = true;
  k->prepare_at = kdg_now();
  kdg_wake_soon(k);
}

void kdg_void(kedge_t *k, const char *why) {
  struct snapshot *s = &k->snapshot;
  if (!is_open(k)) return;
  /* Closing is the one way to lift the protection from pages that have moved. */
  if (s->mode == COW) kdg_drop_guard(k, why);
  kdg_pair(s->view.table->why, sizeof s->view.table->why, "void", why);
  k->voided = why;
  end_snapshot(k, VOID);
}

/* The kernel's copy is half as fast, but fails where ours would crash. */
static bool read_memory(char *to, uint64_t from, size_t bytes, struct range trusted) {
  if (from < trusted.start || from + bytes > trusted.end) {
    ssize_t got = process_vm_readv(getpid(), &(struct iovec){to, bytes}, 1, &(struct iovec){kdg_pointer(from), bytes}, 1, 0);
    bool forbidden = got < 0 && errno != EFAULT; /* by a sandbox */
    if (!forbidden) return got == (ssize_t)bytes;
  }
  if (!kdg_is_mapped(from, bytes)) return false;
  kdg_stream(to, kdg_pointer(from), bytes);
  return true;
}

/* Copies the spans' parts of a chunk to `to`, which stands for the chunk's start. */
static bool read_chunk(kedge_t *k, uint32_t chunk, char *to, struct range trusted) {
  const struct view *v = &k->snapshot.view;
  uint64_t start = (uint64_t)chunk * CHUNK, end = start + CHUNK;
  for (const struct span *s = v->spans + kdg_span_after(v, start); s < v->spans + v->table->spans && s->offset < end; s++) {
    uint64_t from = kdg_max(s->offset, start), bytes = kdg_min(s->offset + s->bytes, end) - from;
    if (read_memory(to + (from - start), s->address + (from - s->offset), bytes, trusted)) continue;
    kdg_void(k, "a region was freed before its copy had finished; call kedge_unprotect first");
    return false;
  }
  return true;
}

/* Copies a chunk, unless someone has claimed it. */
static bool copy_if_free(kedge_t *k, uint32_t chunk, struct range trusted) {
  struct snapshot *s = &k->snapshot;
  uint32_t expected = FREE;
  if (!atomic_compare_exchange_strong(&s->view.states[chunk], &expected, RANK)) return false;
  kdg_populate(s->buffer, (uint64_t)chunk * CHUNK, 1);
  if (read_chunk(k, chunk, s->buffer->base + (uint64_t)chunk * CHUNK, trusted)) s->view.states[chunk] = DONE;
  return true;
}

static bool is_final(uint32_t state) { return state == DONE || state >= STOLEN; }

/* Makes do without a worker that is slow or frozen. */
static void steal(kedge_t *k, uint32_t chunk, uint32_t state, struct range trusted) {
  struct view *v = &k->snapshot.view;
  uint32_t worker = (state - AGENT) % WORKERS;
  char *spare = (char *)v->table + v->bytes - (size_t)(WORKERS - worker) * CHUNK;
  if (read_chunk(k, chunk, spare, trusted)) atomic_compare_exchange_strong(&v->states[chunk], &state, STOLEN + worker);
}

/* Returns once these bytes of the shard no longer depend on the rank's memory. */
void kdg_secure(kedge_t *k, uint64_t offset, uint64_t bytes, struct range trusted) {
  if (!is_open(k) || !bytes) return;
  struct view *v = &k->snapshot.view;
  uint32_t first = (uint32_t)(offset / CHUNK), last = (uint32_t)((offset + bytes - 1) / CHUNK);
  if (!kdg_is_secure(&k->snapshot, offset, bytes)) v->table->hint = first + 1;
  for (uint32_t c = first; c <= last && is_open(k); c++) copy_if_free(k, c, trusted);
  int64_t deadline = kdg_after(WORKER_PATIENCE);
  for (uint32_t c = first; c <= last && is_open(k);) {
    uint32_t state = v->states[c];
    if (is_final(state)) c++;
    else if (state == FREE) copy_if_free(k, c, trusted);
    else if (kdg_now() >= deadline) steal(k, c, state, trusted);
  }
}

/* Copies the free chunks that follow a fault, to spare their faults. It stops at
 * a claimed one, since workers that are near will do the rest for nothing. */
void kdg_read_ahead(kedge_t *k, uint64_t offset, uint64_t end, struct range trusted) {
  uint32_t first = (uint32_t)(kdg_up(offset, CHUNK) / CHUNK);
  for (uint32_t c = first; is_open(k) && c < first + READ_AHEAD && (uint64_t)c * CHUNK < end; c++)
    if (!copy_if_free(k, c, trusted)) return;
}

bool kdg_is_secure(const struct snapshot *s, uint64_t offset, uint64_t bytes) {
  for (uint64_t c = offset / CHUNK; c * CHUNK < offset + bytes; c++)
    if (!is_final(s->view.states[c])) return false;
  return true;
}

/* Only the rank seals, and only after every read. That proves to the agent that
 * the process it read was this one, and had not exited or called exec. */
static void seal(kedge_t *k) {
  if (is_open(k) && k->snapshot.mode == COW) kdg_unguard(k);
  if (is_open(k)) end_snapshot(k, SEALED);
}

/* The helper's work while the application runs: one chunk, or else the seal. */
void kdg_drain_step(kedge_t *k) {
  struct snapshot *s = &k->snapshot;
  while (s->next < s->view.table->chunks)
    if (copy_if_free(k, s->next++, nothing)) return;
  kdg_secure(k, 0, s->view.table->bytes, nothing);
  seal(k);
}

/* Ends a snapshot that has no agent. Unlike other voids, it leaves cow usable. */
void kdg_orphan(kedge_t *k) {
  bool guarded = is_open(k) && k->snapshot.mode == COW;
  kdg_void(k, "the agent stopped during the snapshot; restart it");
  if (guarded) kdg_open_guard(k);
}

void kdg_finish(kedge_t *k) {
  if (!is_open(k)) return;
  kdg_secure(k, 0, k->snapshot.view.table->bytes, everything);
  seal(k);
}

/* Lets the application change or free a region, or all if region is NULL. The
 * time counts as a stall. */
void kdg_release(kedge_t *k, const struct item *region) {
  struct snapshot *s = &k->snapshot;
  /* A name that has moved since the call may now be on memory that another name had then. */
  bool placed = region && region->placed, moved = region && !placed;
  uint64_t offset = placed ? region->offset : 0, end = placed ? offset + region->bytes : s->view.table->bytes;
  int64_t start = kdg_now();
  kdg_send_notice(k);
  /* By span, since a small region may share a chunk with others' uncopied bytes. */
  for (uint32_t i = kdg_span_after(&s->view, offset); is_open(k) && i < s->view.table->spans && s->view.spans[i].offset < end; i++) {
    struct span span = s->view.spans[i];
    if (moved && (span.address >= region->address + region->bytes || region->address >= span.address + span.bytes)) continue;
    kdg_secure(k, span.offset, span.bytes, everything);
    if (s->mode == COW) kdg_lift(k, span.offset, span.bytes);
  }
  k->stall += kdg_now() - start;
  if (is_open(k) && kdg_is_secure(s, 0, s->view.table->bytes)) seal(k);
}
