/* Takes one field into the open snapshot: a copy, or else write protection, before its call returns. */
#include "private.h"

static const struct span *span_of(const struct view *v, const struct item *field) {
  const struct span *span = v->spans + kdg_span_after(v, field->offset);
  return span < v->spans + v->table->spans && span->offset < field->offset + field->bytes ? span : NULL;
}

static void copy_part(kedge_t *k, const struct item *field, const struct strided *memory, struct range offsets) {
  char *to = kdg_writable(k, offsets.start, offsets.end - offsets.start);
  if (to) kdg_gather(memory, offsets.start - field->offset, offsets.end - offsets.start, to);
}

/* Copies what no later fault or worker will: the field's ends, and its part of any chunk that a neighbour has had finished. */
static void copy_around(kedge_t *k, const struct item *field, const struct strided *memory, struct span span) {
  uint64_t end = span.offset + span.bytes;
  copy_part(k, field, memory, (struct range){field->offset, span.offset});
  for (uint64_t at = span.offset, next; kdg_is_open(k) && at < end; at = next) {
    next = kdg_min(kdg_down(at, CHUNK) + CHUNK, end);
    if (kdg_is_secure(&k->copier->snapshot, at, 1)) copy_part(k, field, memory, (struct range){at, next});
  }
  copy_part(k, field, memory, (struct range){end, field->offset + field->bytes});
}

/* A span is where the field lay when it was listed. If it has moved, nobody may read that place, so the span's chunks are finished without it. */
static bool guard_field(kedge_t *k, const struct item *field, const struct strided *memory, const struct span *span) {
  if (!memory->levels && (uintptr_t)memory->first == field->address && kdg_guard_span(k, span)) return true;
  if (kdg_is_open(k)) kdg_secure(k, span->offset, span->bytes, (struct range){0, 0}); /* one that is voided has unmapped its spans */
  return false;
}

/* Sets *sum too, unless that is NULL. A snapshot that has been voided meanwhile takes nothing. */
void kdg_snapshot_field(kedge_t *k, const struct item *field, const struct strided *memory, uint64_t *sum) {
  const struct snapshot *s = &k->copier->snapshot;
  kdg_lock(k);
  const struct span *span = kdg_is_open(k) ? span_of(&s->view, field) : NULL;
  bool guarded = span && guard_field(k, field, memory, span);
  char *copy = guarded ? NULL : kdg_writable(k, field->offset, field->bytes);
  if (guarded) copy_around(k, field, memory, *span);
  if (sum) *sum = kdg_sum_array(memory, copy);
  else if (copy) kdg_gather(memory, 0, memory->bytes, copy);
  kdg_unlock(k);
}
