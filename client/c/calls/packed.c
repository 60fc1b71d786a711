/* Fields that come as one list of numbers and one of texts. See kedge_packed_t. */
#include "loop.h"
#include "../history.h"

static const char *take_text(kedge_packed_t *p) {
  const char *text = p->texts;
  p->texts += strlen(text) + 1;
  return text;
}

static const int64_t *take_numbers(kedge_packed_t *p, int64_t count) { return (p->numbers += count) - count; }

static void unpack_field(kedge_packed_t *p, kedge_field_t *f, kedge_block_t *b) {
  const char *name = take_text(p), *type = take_text(p), *note = take_text(p), *array = take_text(p);
  const int64_t *head = take_numbers(p, 4), dimensions = head[1], has = head[3];
  *f = (kedge_field_t){name, kdg_pointer((uint64_t)head[0]), *type ? type : NULL, dimensions, take_numbers(p, dimensions), .order = head[2]};
  f->same = (has & KEDGE_PACKED_SAME) != 0, f->note = *note ? note : NULL;
  if (has & KEDGE_PACKED_STRIDES) f->strides = take_numbers(p, dimensions);
  if (!(has & KEDGE_PACKED_BLOCK)) return;
  const int64_t *lists = take_numbers(p, 4 * dimensions);
  *b = (kedge_block_t){lists, lists + dimensions, lists + 2 * dimensions, lists + 3 * dimensions, has & KEDGE_PACKED_ARRAY ? array : NULL};
  f->block = b;
}

int kedge_packed_fields(kedge_t *k, const kedge_packed_t *fields) {
  int code = KEDGE_OK;
  for (kedge_packed_t rest = *fields; !code && rest.count; rest.count--) {
    kedge_field_t field;
    kedge_block_t block;
    unpack_field(&rest, &field, &block);
    code = kedge_fields(k, &field, 1);
  }
  return code;
}

int kedge_save_packed(kedge_t *k, int64_t step, unsigned flags, const kedge_packed_t *fields, int64_t paused_ns) {
  int result;
  for (; kedge_saving(k, step, flags, &result); paused_ns = 0) {
    k->fields->attempt.started -= paused_ns;
    kedge_packed_fields(k, fields);
  }
  return result;
}
