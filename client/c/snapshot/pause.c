/* What a checkpoint call does for its snapshot, from the draft to the copy. */
#include "private.h"

#define MAX_SHARD ((uint64_t)1 << 44) /* maxBytes of internal/node/snapshot */

static uint64_t place(const struct items *items, uint64_t offset) {
  FOR_ITEMS(item, items) {
    item->offset = offset, item->placed = true;
    offset = kdg_up(offset + item->bytes, ALIGN);
  }
  return offset;
}

/* Places the regions and files in the shard, chooses the mode, and makes the table. */
int kdg_draft_snapshot(kedge_t *k, struct attempt *a, struct gate *gate) {
  struct snapshot *draft = &k->copier->draft;
  draft->gate = gate;
  uint64_t bytes = place(&a->files, place(a->regions, 0));
  if (bytes > MAX_SHARD) return kdg_fail(k, KEDGE_EINVAL, "rank %d has %llu bytes, and can save 16 TiB at most; check its sizes", k->rank, (unsigned long long)bytes);
  k->copier->file_bytes = bytes - k->copier->region_bytes;
  struct span *spans = NULL;
  size_t count = 0;
  int code = kdg_plan(k, a, &spans, &count);
  if (!code) code = kdg_new_table(k, draft, a, spans, count);
  free(spans);
  return code;
}

/* The agent can have no buffer ready for a state whose size has just changed by much, so the call does not wait for one. */
void kdg_note_size(kedge_t *k, struct attempt *a) {
  uint64_t now = k->copier->region_bytes, before = k->copier->called_bytes;
  bool resized = before && (now > before + before / 64 || now < before - before / 64);
  if (resized && (a->by_value || k->copier->mode == COPY)) a->flags |= GROWN;
  k->copier->growth = before && now > before ? now - before : 0;
  k->copier->called_bytes = now;
}

/* Takes the buffer that the agent's reply names. Returns false with errno. */
bool kdg_accept_buffer(kedge_t *k, const struct message *reply, int fd) { return (k->copier->draft.buffer = kdg_map(k, reply, fd)); }

bool kdg_has_buffer(const kedge_t *k) { return k->copier->draft.buffer; }

void kdg_void_draft(kedge_t *k, const char *cause, const char *why) {
  struct table *table = k->copier->draft.view.table;
  if (!table) return;
  kdg_pair(table->why, sizeof table->why, cause, why);
  table->phase = VOID;
}

/* The parts of a region before and after its span, if it has one. *span goes through the spans in order. */
static void parts_without_span(const struct view *v, const struct item *r, const struct span **span, struct range parts[2]) {
  parts[0] = (struct range){0, r->bytes}, parts[1] = (struct range){0, 0};
  if (!r->bytes || *span == v->spans + v->table->spans || (*span)->offset >= r->offset + r->bytes) return;
  parts[0].end = (*span)->offset - r->offset;
  parts[1] = (struct range){parts[0].end + (*span)++->bytes, r->bytes};
}

/* A new page can cost a hundred times its copy. Usually the helper has mapped all that the call will write.
 * What it has not is done first, as part of the wait for a buffer, so that the call can still give up.
 * A call that may not give up maps all its pages, or the next call might have to, beyond its own patience.
 * Promise 6 counts them as part of the copy of a state by value that has grown. An overdue call
 * takes that time too, or a job in which some rank outgrows its buffer before each call would never be saved. */
int kdg_map_pages(kedge_t *k, struct attempt *a) {
  const struct view *v = &k->copier->draft.view;
  const struct span *span = v->spans;
  bool excused = a->flags & GROWN && (a->by_value || a->overdue), all = excused || a->flags & KEDGE_REQUIRED;
  int64_t start = kdg_now(), deadline = all || a->deadline == NEVER ? NEVER : a->deadline + k->max_stall / STALL_RESERVE;
  bool mapped = true;
  for (const struct item *r = a->regions->at; mapped && r < a->regions->at + a->regions->count; r++) {
    struct range parts[2] = {{0, r->bytes}, {0, 0}};
    if (k->copier->mode != COPY && !all) parts_without_span(v, r, &span, parts);
    for (int i = 0; mapped && i < 2; i++) {
      uint64_t bytes = parts[i].end - parts[i].start;
      /* The ends of a span are a few pages, and not worth a whole chunk. */
      bool edge = bytes < r->bytes && bytes < CHUNK / 8;
      if (bytes && !edge) mapped = kdg_populate_by(k->copier->draft.buffer, r->offset + parts[i].start, bytes, deadline);
    }
  }
  if (all) kdg_extend(a, start);
  else if (a->flags & GROWN && kdg_now() - a->started > k->max_stall / 4) k->copier->outgrew = true;
  if (mapped) return KEDGE_OK;
  kdg_expect(k);
  return kdg_fail(k, KEDGE_SKIPPED, "%s", PAGES_NOT_READY);
}

/* Copies all protected memory that no span covers. */
static void copy_the_rest(kedge_t *k, const struct attempt *a) {
  FOR_ITEMS(r, a->regions) {
    struct range parts[2];
    if (r->pass || !kdg_is_open(k)) continue;
    const struct span *span = k->copier->snapshot.view.spans + kdg_span_after(&k->copier->snapshot.view, r->offset);
    parts_without_span(&k->copier->snapshot.view, r, &span, parts);
    for (const struct range *p = parts; p < parts + 2; p++) {
      char *to = p->end > p->start ? kdg_writable(k, r->offset + p->start, p->end - p->start) : NULL;
      if (to) kdg_stream(to, kdg_pointer(r->address + p->start), p->end - p->start);
    }
  }
}

/* Opens the snapshot, which the agent leaves alone until it is armed. */
void kdg_open_snapshot(kedge_t *k, const struct attempt *a) {
  struct snapshot *s = &k->copier->snapshot;
  *s = k->copier->draft;
  s->seq = a->seq, s->mode = k->copier->mode;
  s->patience = a->flags & KEDGE_REQUIRED || a->deadline == NEVER ? NEVER : a->deadline + k->max_stall / STALL_RESERVE - kdg_now();
  k->copier->draft.view.table = NULL;
  if (s->mode == COPY) kdg_writable(k, 0, s->view.table->bytes);
  copy_the_rest(k, a);
  if (a->by_value && kdg_is_open(k)) kdg_guard_nothing_yet(k);
  if (a->by_value && s->mode == COPY) kdg_send_notice(k);
}

/* Copies or guards what is left of the snapshot. */
int kdg_arm(kedge_t *k, const struct attempt *a, struct status_page *page) {
  struct snapshot *s = &k->copier->snapshot;
  if (s->mode == COW && !a->by_value && !kdg_guard(k)) {
    s->mode = k->copier->mode = COPY;
    strcpy(k->copier->mode_reason, k->copier->no_cow);
  }
  if (s->view.table) s->view.table->phase = ARMED;
  /* The agent can help with a copy, or keep out of its way. */
  if (s->mode == COPY) kdg_send_notice(k);
  int64_t lent = s->view.table && s->mode == COPY ? kdg_copy_until_pulled(k, page) : 0;
  if (s->view.table && s->mode == COPY) kdg_secure(k, 0, s->view.table->bytes, (struct range){0, UINT64_MAX});
  if (s->view.table) s->view.table->pause_ns = kdg_now() - a->started - lent; /* which the agent counts as slowdown */
  if (s->view.table && (s->mode == COPY || !s->view.table->spans)) kdg_finish(k);
  const char *why = kdg_take_void(k);
  return why ? kdg_fail(k, KEDGE_SKIPPED, "%s", why) : KEDGE_OK;
}

void kdg_begin_pause(kedge_t *k) { k->copier->calling = true; }

void kdg_end_pause(kedge_t *k, const struct attempt *a) {
  kdg_free_table(&k->copier->draft.view);
  k->copier->draft = (struct snapshot){0};
  k->copier->calling = false;
  kdg_wake_soon(k);
  k->copier->pause = kdg_now() - a->started;
}
