/* Writes a memo into memory of the agent's. It never maps that, since the agent may take it back at any moment. */
#include "memo.h"

/* The buffer stays in the core's cache. The room is asked for in pieces that make a round trip cheap. */
enum { DRAFT_BUFFER = 256 << 10, MOST_ROOM_AHEAD = 16 << 20 };

void kdg_give_draft_up(kedge_t *k, const char *why) {
  struct draft *d = &k->memos->draft;
  if (!d->given_up) snprintf(k->memos->note, sizeof k->memos->note, "the set-up is not remembered: %.900s", why);
  d->given_up = true;
}

static void find_room(kedge_t *k, uint64_t bytes) {
  struct draft *d = &k->memos->draft;
  if (!kdg_fits_file_limit(bytes)) kdg_give_draft_up(k, "it is over the limit of ulimit -f");
  if (d->given_up || bytes <= d->room) return;
  d->room = bytes + kdg_min(bytes / 8, MOST_ROOM_AHEAD);
  kdg_close(&d->fd);
  if (kdg_ask(k, &(struct message){.kind = MEMO, .arg = {MEMO_GROW, d->room}}, &d->fd, NEVER)) kdg_give_draft_up(k, k->error);
}

static void empty_buffer(kedge_t *k) {
  struct draft *d = &k->memos->draft;
  find_room(k, d->bytes + d->waiting);
  if (!d->given_up && pwrite(d->fd, d->buffer, d->waiting, (off_t)d->bytes) != (ssize_t)d->waiting) kdg_give_draft_up(k, "its memory was needed");
  d->bytes += d->waiting, d->waiting = 0;
}

static void append_runs(kedge_t *k, const struct strided *from) {
  struct draft *d = &k->memos->draft;
  for (uint64_t at = 0, bytes; !d->given_up && at < from->bytes; at += bytes) {
    bytes = kdg_min(from->bytes - at, DRAFT_BUFFER - d->waiting);
    if (from->levels) kdg_gather(from, at, bytes, d->buffer + d->waiting);
    else memcpy(d->buffer + d->waiting, from->first + at, bytes);
    if ((d->waiting += bytes) < DRAFT_BUFFER) continue;
    kdg_add_to_sum(&d->sum, d->buffer, DRAFT_BUFFER);
    empty_buffer(k);
  }
}

static struct strided plain_bytes(const void *first, uint64_t bytes) { return (struct strided){.first = (char *)first, .bytes = bytes, .run = bytes}; }

static void append_bytes(kedge_t *k, const void *first, uint64_t bytes) {
  struct strided memory = plain_bytes(first, bytes);
  append_runs(k, &memory);
}

void kdg_draft_field(kedge_t *k, const char *name, const char *text, const struct strided *memory) {
  struct record r = {strlen(name) + 1, strlen(text) + 1, memory->bytes};
  append_bytes(k, &r, sizeof r);
  append_bytes(k, name, r.name_bytes);
  append_bytes(k, text, r.text_bytes);
  if (!k->memos->draft.given_up && memory->bytes > DRAFT_BUFFER) find_room(k, k->memos->draft.bytes + k->memos->draft.waiting + memory->bytes);
  append_runs(k, memory);
}

void kdg_begin_draft(kedge_t *k, const char *purpose) {
  struct draft *d = &k->memos->draft;
  *d = (struct draft){.fd = -1, .given_up = !purpose, .sum = kdg_begin_sum(0), .unloads = kdg_count_unloads()};
  if (!purpose) return;
  if (!(d->buffer = malloc(DRAFT_BUFFER + sizeof(struct memo_end)))) kdg_give_draft_up(k, strerror(errno));
  struct strided memory = plain_bytes(purpose, strlen(purpose) + 1);
  kdg_draft_field(k, "", "", &memory);
}

void kdg_end_draft(kedge_t *k, bool keep) {
  struct draft *d = &k->memos->draft;
  if (keep && !d->given_up) kdg_list_later_code(k);
  if (keep && !d->given_up) {
    kdg_add_to_sum(&d->sum, d->buffer, d->waiting);
    struct memo_end end = {k->memos->stamps.launch, kdg_end_sum(&d->sum)};
    end.sum ^= end.maker;
    memcpy(d->buffer + d->waiting, &end, sizeof end);
    d->waiting += sizeof end;
    empty_buffer(k);
  }
  struct message m = {.kind = MEMO, .arg = {MEMO_KEEP, keep && !d->given_up ? d->bytes : 0}};
  if (d->fd >= 0 && kdg_ask(k, &m, NULL, NEVER)) kdg_give_draft_up(k, k->error);
  kdg_close(&d->fd);
  free(d->buffer);
  d->buffer = NULL;
}
