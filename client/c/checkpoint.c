/* The checkpoint call, and the wait for its outcome. */
#include "fields.h"
#include "history.h"

static uint64_t replaces(const kedge_t *k, const struct attempt *a) { return a->flags & KEDGE_REPLACE ? UINT64_MAX : k->replaces; }

static uint64_t place(struct items *items, uint64_t offset) {
  for (struct item *item = items->at; item < items->at + items->count; item++) {
    item->offset = offset, item->placed = true;
    offset = kdg_up(offset + item->bytes, ALIGN);
  }
  return offset;
}

/* The rank's own work on its files and new pages is not time for which the agent has kept it waiting. */
static void extend(struct attempt *a, int64_t since) {
  if (a->deadline != NEVER) a->deadline += kdg_now() - since;
}

static int describe(kedge_t *k, struct attempt *a) {
  int code = kdg_check_regions(k, false);
  if (!code) code = kdg_mark_outputs(k, a->deadline, a->flags & KEDGE_REQUIRED, &a->snapshot.gate);
  int64_t listing = kdg_now();
  if (!code) code = kdg_list_files(k, a->step, a->flags & KEDGE_REQUIRED, &a->files);
  extend(a, listing);
  if (code) return code;
  kdg_sum_same(k);
  k->file_bytes = place(&a->files, place(&k->regions, 0)) - k->region_bytes;
  struct span *spans = NULL;
  size_t count = 0;
  code = kdg_plan(k, a->flags, &spans, &count);
  if (!code) code = kdg_new_table(k, &a->snapshot, &a->files, spans, count, &a->table_fd);
  free(spans);
  return code;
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
 * A call that may not give up maps all its pages, or the next call might have to, beyond its own patience. Needs the lock. */
static int map_pages(kedge_t *k, struct attempt *a) {
  const struct view *v = &a->snapshot.view;
  const struct span *span = v->spans;
  bool all = a->flags & (KEDGE_REQUIRED | GROWN);
  int64_t start = kdg_now(), deadline = all ? NEVER : a->deadline;
  bool mapped = true;
  for (const struct item *r = k->regions.at; mapped && r < k->regions.at + k->regions.count; r++) {
    struct range parts[2] = {{0, r->bytes}, {0, 0}};
    if (k->mode != COPY && !all) parts_without_span(v, r, &span, parts);
    for (int i = 0; mapped && i < 2; i++) {
      uint64_t bytes = parts[i].end - parts[i].start;
      /* The ends of a span are a few pages, and not worth a whole chunk. */
      bool edge = bytes < r->bytes && bytes < CHUNK / 8;
      if (bytes && !edge) mapped = kdg_populate_by(a->snapshot.buffer, r->offset + parts[i].start, bytes, deadline);
    }
  }
  if (all) extend(a, start);
  if (mapped) return KEDGE_OK;
  kdg_expect(k);
  return kdg_fail(k, KEDGE_SKIPPED, "%s", PAGES_NOT_READY);
}

/* Copies all protected memory that no span covers. */
static void copy_the_rest(kedge_t *k) {
  for (const struct item *r = k->regions.at; r < k->regions.at + k->regions.count; r++) {
    struct range parts[2];
    if (r->pass) continue;
    const struct span *span = k->snapshot.view.spans + kdg_span_after(&k->snapshot.view, r->offset);
    parts_without_span(&k->snapshot.view, r, &span, parts);
    for (const struct range *p = parts; p < parts + 2; p++)
      if (p->end > p->start) kdg_stream(k->snapshot.buffer->base + r->offset + p->start, kdg_pointer(r->address + p->start), p->end - p->start);
  }
}

/* Opens the snapshot, which the agent leaves alone until it is armed. Needs the lock. */
static void open_snapshot(kedge_t *k, struct attempt *a) {
  struct snapshot *s = &k->snapshot;
  *s = a->snapshot;
  s->seq = k->calls, s->mode = k->mode;
  s->patience = a->flags & KEDGE_REQUIRED || a->deadline == NEVER ? NEVER : a->deadline - kdg_now();
  a->snapshot.view.table = NULL;
  copy_the_rest(k);
  if (a->by_value) kdg_guard_nothing_yet(k);
  if (a->by_value && s->mode == COPY) kdg_send_notice(k);
}

/* Copies or guards what is left of the snapshot. Needs the lock. */
static int arm(kedge_t *k, const struct attempt *a) {
  struct snapshot *s = &k->snapshot;
  if (s->mode == COW && !a->by_value && !kdg_guard(k)) {
    s->mode = k->mode = COPY;
    strcpy(k->mode_reason, k->no_cow);
  }
  if (s->view.table) s->view.table->phase = ARMED;
  /* The agent can help with a copy, or keep out of its way. */
  if (s->mode == COPY) kdg_send_notice(k);
  if (s->view.table && s->mode == COPY) kdg_secure(k, 0, s->view.table->bytes, (struct range){0, UINT64_MAX});
  if (s->view.table) s->view.table->pause_ns = kdg_now() - a->started;
  if (s->view.table && (s->mode == COPY || !s->view.table->spans)) kdg_finish(k);
  const char *why = atomic_exchange(&k->voided, NULL);
  return why ? kdg_fail(k, KEDGE_SKIPPED, "%s", why) : KEDGE_OK;
}

/* Replaces the request in m with the reply that names the buffer. */
static int ask_for_buffer(kedge_t *k, struct attempt *a, struct message *m) {
  int code = kdg_tell(k, m, (int[]){a->table_fd, k->writing.fd}, k->writing.fd < 0 ? 1 : 2);
  kdg_close(&a->table_fd);
  a->announced = !code;
  if (!code) code = kdg_await(k, m, &a->buffer_fd, a->deadline);
  k->unsafe = code == KEDGE_SKIPPED && m->arg[0];
  a->unrecorded = !code && m->arg[2] && !kdg_rehearsing(k); /* a rehearsal waits for its own pins */
  if (code == KEDGE_ETIMEOUT && a->announced && a->flags & KEDGE_REQUIRED)
    return kdg_fail(k, code, "the agent found no room%s within KEDGE_REQUIRED_TIMEOUT; see `kedge status`", k->pinning ? ", or no leader to record the pin," : "");
  return code;
}

static int begin(kedge_t *k, struct attempt *a) {
  int code = describe(k, a);
  int64_t taking = kdg_now();
  if (!code) code = kdg_take_files(k, &a->files);
  extend(a, taking);
  if (code) return code;
  struct message m = {.kind = BEGIN, .arg = {k->calls, (uint64_t)a->step, a->flags | k->hold_seq << HOLD_SHIFT, replaces(k, a)}};
  snprintf(m.text, sizeof m.text, "%s%c%s%c%s", kdg_mode_name(k->mode), 0, k->mode_reason, 0, k->hold);
  kdg_lock(k);
  /* A required checkpoint asks, since it must know that the disk has room too. */
  a->announced = !(a->flags & KEDGE_REQUIRED) && kdg_take_ticket(k, &a->snapshot, &m, &a->table_fd);
  if (!a->announced) {
    kdg_unlock(k);
    if ((code = ask_for_buffer(k, a, &m))) return code;
    kdg_lock(k);
    if (k->side < 0) code = kdg_fail(k, KEDGE_ENOAGENT, "the agent at %s has stopped; read its log, and restart it", k->socket);
    else if (!(a->snapshot.buffer = kdg_map(k, &m, a->buffer_fd))) code = kdg_fail_errno(k, "map the snapshot's buffer");
  }
  /* The agent deletes both once their locks are free, which keeps that work out of the pause. */
  kdg_close(&k->writing.fd);
  kdg_close(&k->reading.fd);
  if (!code) code = map_pages(k, a);
  if (!code) open_snapshot(k, a);
  if (!code && !a->by_value) code = arm(k, a);
  kdg_unlock(k);
  return code;
}

/* Tells the agent, if it listens, that this call gave up for the reason in k->error. */
static void give_up(kedge_t *k, struct attempt *a, const char *cause) {
  struct table *table = a->snapshot.view.table;
  struct message m = {.kind = a->announced ? CANCEL : SKIP, .arg = {k->calls, (uint64_t)a->step, a->flags}};
  kdg_pair(m.text, sizeof m.text, cause, k->error);
  if (table) {
    kdg_pair(table->why, sizeof table->why, cause, k->error);
    table->phase = VOID;
  }
  kdg_lock(k);
  if (!kdg_send_notice(k)) kdg_send(k->link, &m, NULL, 0);
  kdg_unlock(k);
  if (k->doubted == k->calls) k->own_skips--, k->doubted = 0; /* it is counted anew, with its reason */
  kdg_note_skip(k, k->error);
  k->told = k->calls;
  if (k->pinning) kdg_fail(k, KEDGE_SKIPPED, "%s", k->skip_reason);
}

/* Ends the previous snapshot and counts this call, whatever becomes of it, so
 * that all ranks' nth calls stay one attempt. */
static int start_call(kedge_t *k, struct attempt *a) {
  kdg_lock(k);
  int64_t before = k->paging;
  kdg_finish(k);
  int64_t paged = k->paging - before; /* a call has one max_stall for both snapshots */
  kdg_send_notice(k);
  kdg_unlock(k);
  kdg_note_void(k);
  bool required = a->flags & KEDGE_REQUIRED;
  a->deadline = kdg_after(required ? k->required_timeout : k->max_stall);
  if (!required && a->deadline != NEVER) a->deadline -= paged;
  int code = kdg_connect(k, required ? (int64_t)kdg_min((uint64_t)k->required_timeout, SOCKET_PATIENCE) : 0, a->deadline);
  kdg_read_status(k);
  k->calls++, k->restores = 0;
  k->skipped = k->unsafe = k->probed = false;
  k->told_sizes = 0;
  k->pinning = a->flags & KEDGE_PIN;
  if (a->step != k->left_at) kdg_free_items(&k->taken);
  if (a->step != k->left_at && k->spent) kdg_drop_files(k);
  k->stall = 0;
  return code;
}

/* Such a block may be a tile that is new, so it is no ground for a refusal. */
static void hold_for_late_block(kedge_t *k) {
  const char *name = kdg_late_block(k);
  char reason[sizeof k->hold];
  if (!name) return;
  snprintf(reason, sizeof reason, "rank %d named the block \"%.60s\" only after its restore on another layout; unpin this if it had no cells of that block", k->rank, name);
  kedge_hold(k, reason);
  k->hold_seq = k->restored_after + 1, k->unjudged = false;
}

static int wait_for_call(kedge_t *k, int level, double timeout_s, kedge_info_t *info) {
  int code = KEDGE_OK;
  int64_t timeout = kdg_nanoseconds(timeout_s);
  if (timeout >= SECOND) kdg_finish_patiently(k); /* not a poll, so the rank has nothing better to do */
  int64_t deadline = timeout == NEVER ? NEVER : kdg_after(timeout + k->max_stall);
  kdg_note_void(k);
  if (!k->skipped) code = kdg_connect(k, (int64_t)kdg_min((uint64_t)timeout, SOCKET_PATIENCE), deadline);
  kdg_note_void(k);
  if (k->skipped) return k->told = k->calls, kdg_fail(k, k->unsafe ? KEDGE_EUNSAFE : KEDGE_SKIPPED, "%s", k->skip_reason);
  struct message m = {.kind = WAIT, .arg = {k->calls, level == KEDGE_DURABLE, timeout == NEVER ? UINT64_MAX : (uint64_t)timeout}};
  if (!code) code = kdg_ask(k, &m, NULL, deadline);
  if (!code) kdg_note_saved(k);
  else if (code != KEDGE_ETIMEOUT) k->told = k->calls;
  if (!code && info) *info = (kedge_info_t){(int64_t)m.arg[0], (int64_t)m.arg[1]};
  return code;
}

static int check_call(kedge_t *k, const struct attempt *a, int code) {
  if (a->flags & ~(unsigned)(KEDGE_DEFERRED | KEDGE_PIN | KEDGE_REQUIRED | KEDGE_REPLACE | (a->by_value ? GROWN : 0)))
    code = kdg_fail(k, KEDGE_EINVAL, "flags %#x are unknown; use %sKEDGE_PIN, KEDGE_REQUIRED and KEDGE_REPLACE", a->flags, a->by_value ? "" : "KEDGE_DEFERRED, ");
  if (replaces(k, a)) k->unrestored = false; /* the leader judges whether the ID covers the saved work */
  if (k->unrestored)
    code = kdg_fail(k, KEDGE_EUNSAFE, "rank %d could not restore, and a checkpoint of what it holds now would push out the saved ones; "
                    "restore again, or if you mean it, set KEDGE_REPLACE to the newest ID in `kedge list`", k->rank);
  k->started = !k->unrestored;
  if (replaces(k, a) >= (uint64_t)k->restored_id) kdg_free_items(&k->unfilled);
  if (!code && !a->by_value) code = kdg_check_no_fields(k);
  if (!code) code = kdg_check_filled(k);
  return code ? code : kdg_check_heap(k, true);
}

static int open_call(kedge_t *k, struct attempt *a, int failure, const void *frame) {
  char why[sizeof k->error];
  strcpy(why, k->error);
  /* A rehearsal waits here, and not after the snapshot, so that the program runs beside that as it usually does. */
  if (kdg_rehearsing(k) && k->calls) {
    int64_t waiting = kdg_now();
    wait_for_call(k, KEDGE_DURABLE, -1, NULL);
    a->started += kdg_now() - waiting;
  }
  a->flags |= kdg_rehearse(k);
  if (a->flags & KEDGE_PIN) a->flags |= KEDGE_REQUIRED;
  k->calling = true;
  int code = start_call(k, a);
  code = check_call(k, a, failure ? kdg_fail(k, failure, "%s", why) : code);
  if (!code) code = kdg_check_frames(k, frame);
  if (!code && replaces(k, a) < (uint64_t)k->restored_id) hold_for_late_block(k);
  return code ? code : begin(k, a);
}

/* Counts the call, whatever becomes of it. If it succeeds, the snapshot is open for the fields. */
int kdg_open_call(kedge_t *k, struct attempt *a, int failure) { return open_call(k, a, failure, __builtin_frame_address(0)); }

static int close_call(kedge_t *k, struct attempt *a, int code) {
  bool stalled = code == KEDGE_ETIMEOUT || code == KEDGE_ENOAGENT;
  if (code) give_up(k, a, stalled ? "stalled" : "rank");
  if (stalled && !(a->flags & KEDGE_REQUIRED)) code = KEDGE_SKIPPED;
  /* A call that fails leaves its files in place for the next, unless the agent has taken them. */
  if (code == KEDGE_SKIPPED || (a->announced && k->writing.fd < 0)) {
    kdg_spend_files(k, a->step);
    kdg_remove_folder(&k->reading);
  } else {
    kdg_leave_files(k, a->step);
    k->spent |= a->announced;
  }
  kdg_close(&a->table_fd);
  kdg_close(&a->buffer_fd);
  kdg_free_table(&a->snapshot.view);
  kdg_free_items(&a->files);
  k->calling = false;
  kdg_wake_soon(k);
  k->pause = kdg_now() - a->started;
  if (code || !a->unrecorded) return code;
  return kdg_fail(k, KEDGE_UNRECORDED, "the pin of step %lld was taken, but the store is away; it drains once the store is back, and if this allocation "
                  "ends first, one on other nodes has no word of it; see `kedge status`", (long long)a->step);
}

/* A routine that writes files writes them twice. The agent has the first ones, so no name may be new. */
static int drop_second_files(kedge_t *k, int code) {
  for (const struct item *asked = k->asked.at; !code && asked < k->asked.at + k->asked.count; asked++)
    if (!asked->placed) code = kdg_fail(k, KEDGE_EINVAL, "the file \"%.255s\" was written only in the second run of a save's routine; write it before the loop", asked->name);
  kdg_remove_folder(&k->writing);
  return code;
}

int kdg_close_call(kedge_t *k, struct attempt *a, int code) {
  if (!code && k->skipped) code = kdg_fail(k, KEDGE_SKIPPED, "%s", k->skip_reason); /* as a call in the routine has found */
  if (a->snapshot.buffer) code = drop_second_files(k, code);
  kdg_lock(k);
  if (!code) code = arm(k, a);
  else if (a->snapshot.buffer) kdg_forgo(k, k->error), k->voided = NULL; /* this call tells of it */
  kdg_unlock(k);
  return close_call(k, a, code);
}

/* It has a frame of its own, for kdg_check_frames. */
__attribute__((noinline)) int kedge_checkpoint(kedge_t *k, int64_t step, unsigned flags) {
  int code = kdg_usable(k);
  if (!code) code = kdg_check_no_loop(k, "kedge_checkpoint");
  if (code) return code;
  struct attempt a = {.step = step, .flags = flags, .started = kdg_now(), .table_fd = -1, .buffer_fd = -1};
  return close_call(k, &a, open_call(k, &a, KEDGE_OK, __builtin_frame_address(0)));
}

int kedge_skip(kedge_t *k, const char *why) { return kedge_skip_call(k, 0, 0, why); }

int kedge_skip_call(kedge_t *k, int64_t step, unsigned flags, const char *why) {
  int code = kdg_usable(k);
  if (code) return code;
  struct attempt a = {.step = step, .flags = flags & KEDGE_PIN};
  char reason[512];
  snprintf(reason, sizeof reason, "%s", why && *why ? why : "the application gave up the checkpoint");
  if (kdg_is_saving(k)) return kdg_fail_loop(k, kdg_fail(k, KEDGE_SKIPPED, "%s", reason));
  if ((code = kdg_check_no_loop(k, "kedge_skip"))) return code;
  start_call(k, &a);
  kdg_fail(k, KEDGE_SKIPPED, "%s", reason);
  give_up(k, &a, "rank");
  kdg_spend_files(k, step);
  return KEDGE_SKIPPED;
}

int kedge_wait(kedge_t *k, int level, double timeout_s, kedge_info_t *info) {
  if (info) *info = (kedge_info_t){0};
  int code = kdg_usable(k);
  if (!code) code = kdg_check_no_loop(k, "kedge_wait");
  if (code) return code;
  if (level != KEDGE_SAVED && level != KEDGE_DURABLE) return kdg_fail(k, KEDGE_EINVAL, "level %d is unknown; use KEDGE_SAVED or KEDGE_DURABLE", level);
  if (!k->calls) return kdg_fail(k, KEDGE_NONE, "this rank has made no checkpoint call yet");
  return wait_for_call(k, level, timeout_s, info);
}
