/* Completes an open snapshot: the chunks that are left, and then the guard. */
#include "private.h"

static const struct range everything = {0, UINT64_MAX}, nothing = {0, 0};

/* Only the rank marks a snapshot complete, and only after every read. That proves to the agent that
 * the process it read was this one, and had not exited or called exec. */
static void mark_complete(kedge_t *k) {
  if (kdg_is_open(k) && k->copier->snapshot.view.table->phase == PENDING) kdg_forgo(k, "the program went on before its loop of kedge_saving had ended; let it finish");
  if (kdg_is_open(k) && k->copier->snapshot.mode == COW) kdg_unguard(k);
  if (kdg_is_open(k)) kdg_end_snapshot(k, COMPLETE);
}

/* The helper's work while the application runs: one chunk, or else the mark that all is complete.
 * Nobody waits for it, so it uses up no patience. */
void kdg_finish_step(kedge_t *k) {
  struct snapshot *s = &k->copier->snapshot;
  int64_t patience = s->patience;
  s->patience = NEVER;
  bool copied = false;
  while (!copied && s->next < s->view.table->chunks) copied = kdg_copy_if_free(k, s->next++, nothing);
  if (!copied) {
    kdg_secure(k, 0, s->view.table->bytes, nothing);
    mark_complete(k);
  }
  s->patience = patience;
}

void kdg_orphan(kedge_t *k) { kdg_forgo(k, "the agent stopped during the snapshot; restart it"); }

void kdg_finish(kedge_t *k) {
  if (!kdg_is_open(k)) return;
  kdg_secure(k, 0, k->copier->snapshot.view.table->bytes, everything);
  mark_complete(k);
}

/* For a program that waits or ends, and so is in no pause. It takes the lock. */
void kdg_finish_patiently(kedge_t *k) {
  kdg_lock(k);
  k->copier->snapshot.patience = NEVER;
  kdg_finish(k);
  kdg_unlock(k);
}

/* Lets the application change or free a region, or all if region is NULL. The
 * time counts as a stall. */
static void release(kedge_t *k, const struct item *region) {
  struct snapshot *s = &k->copier->snapshot;
  /* A name that has moved since the call may now be on memory that another name had then. */
  bool placed = region && region->placed, moved = region && !placed;
  uint64_t offset = placed ? region->offset : 0, end = placed ? offset + region->bytes : s->view.table->bytes;
  int64_t start = kdg_now();
  kdg_send_notice(k);
  /* By span, since a small region may share a chunk with others' uncopied bytes. */
  for (uint32_t i = kdg_span_after(&s->view, offset); kdg_is_open(k) && i < s->view.table->spans && s->view.spans[i].offset < end; i++) {
    struct span span = s->view.spans[i];
    if (moved && (span.address >= region->address + region->bytes || region->address >= span.address + span.bytes)) continue;
    kdg_secure(k, span.offset, span.bytes, everything);
    if (s->mode == COW) kdg_lift(k, span.offset, span.bytes);
  }
  k->copier->stall += kdg_now() - start;
  if (kdg_is_open(k) && kdg_is_secure(s, 0, s->view.table->bytes)) mark_complete(k);
}

/* For a region that the program gives up, as it may after its last checkpoint. That is no pause. */
static void release_patiently(kedge_t *k, const struct item *region) {
  int64_t patience = k->copier->snapshot.patience;
  k->copier->snapshot.patience = NEVER;
  release(k, region);
  k->copier->snapshot.patience = patience;
}

/* Returns how long it spent on mapping pages. */
int64_t kdg_finish_previous(kedge_t *k) {
  kdg_lock(k);
  int64_t before = k->copier->paging;
  kdg_finish(k);
  int64_t paged = k->copier->paging - before;
  kdg_send_notice(k);
  k->copier->stall = 0;
  kdg_unlock(k);
  return paged;
}

/* A copy would have survived an exit without kedge_close, so a cow does too. A
 * deferred snapshot is left to be voided: its regions may be gone by now. */
void kdg_finish_at_exit(kedge_t *k) {
  kdg_lock(k);
  k->copier->snapshot.patience = NEVER;
  if (k->copier->snapshot.mode == COW) kdg_finish(k);
  kdg_send_notice(k);
  kdg_unlock(k);
}

/* Finishes the open snapshot's copy of a region, or of all if region is NULL. */
void kdg_secure_region(kedge_t *k, const struct item *region, enum haste haste) {
  int64_t start = kdg_now();
  kdg_lock(k);
  if (k->copier->snapshot.view.table) {
    k->copier->stall += kdg_now() - start;
    if (haste == PATIENTLY) release_patiently(k, region);
    else release(k, region);
  }
  kdg_unlock(k);
}
