/* What a region's bytes mean. A description is lines of key=value, which
 * internal/format/bundle-format.md defines. Each meaning has one spelling, so that two
 * descriptions are compared as text. */
#include "private.h"

#include <inttypes.h>

/* With these limits, the longest description has about 3,400 bytes. */
enum { MAX_BLOCK_DIMENSIONS = 8, MAX_TYPE = 255, MAX_NOTE = 1023 };

#define UNKNOWN_TYPE "has an unknown type; name it as NumPy does, such as \"f8\" or \"i4\""

/* A save describes each field twice, and printf would take longer than a small field's copy. */
static void put_letter(struct description *d, char letter) { d->text[d->length++] = letter; }

static inline void put_text(struct description *d, const char *text) {
  size_t bytes = strlen(text);
  memcpy(d->text + d->length, text, bytes);
  d->length += bytes;
}

static void put_number(struct description *d, int64_t number) {
  char digits[20], *first = digits + sizeof digits;
  for (uint64_t left = (uint64_t)number; left || first == digits + sizeof digits; left /= 10) *--first = (char)('0' + left % 10);
  while (first < digits + sizeof digits) put_letter(d, *first++);
}

static void put_list(struct description *d, const char *key, int64_t count, const int64_t *list) {
  put_text(d, key);
  for (int64_t i = 0; i < count; i++) {
    if (i) put_letter(d, ',');
    put_number(d, list[i]);
  }
  put_letter(d, '\n');
}

static void put_line(struct description *d, const char *key, const char *value) { put_text(d, key), put_text(d, value), put_letter(d, '\n'); }

/* Writes the type's line, and returns the size of an element, or -1. */
static int64_t describe_type(struct description *d, const char *type) {
  if (!kdg_is_name(type, MAX_TYPE)) return -1;
  char order = strchr("<>|=", *type) ? *type++ : '=', kind = *type, *fields;
  if (!kind || !strchr("biufcqwSUV", kind) || type[1] < '0' || type[1] > '9') return -1;
  int64_t size = strtoll(type + 1, &fields, 10);
  if (size > INT32_MAX || (*fields && *fields != ' ')) return -1;
  /* NumPy has no name for these, so to a reader they are plain values. */
  if (kind == 'q') return size == 16 || size == 32 ? put_text(d, "type=|V"), put_number(d, size), put_text(d, "\nfloats=binary128\n"), size : -1;
  if (kind == 'w') return size == 16 ? put_text(d, "type=|V16\nfloats=none\n"), size : -1;
  if (kind == 'S' || kind == 'V' || (size == 1 && kind != 'U')) order = '|';
  else if (order == '=' || order == '|') order = __BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__ ? '<' : '>';
  put_text(d, "type="), put_letter(d, order), put_letter(d, kind), put_number(d, size), put_line(d, "", fields);
  return kind == 'U' ? 4 * size : size;
}

static const char *describe_array(struct description *d, const kedge_field_t *a) {
  if ((d->bytes = d->element_bytes = describe_type(d, a->type)) < 0) return UNKNOWN_TYPE;
  if (a->dimensions < 0 || a->dimensions > MAX_DIMENSIONS || (a->dimensions && !a->shape)) return "needs a shape of 0 to 64 dimensions";
  if (a->order != KEDGE_ORDER_C && a->order != KEDGE_ORDER_F) return "has an unknown order; use KEDGE_ORDER_C or KEDGE_ORDER_F";
  int long_dimensions = 0;
  for (int i = 0; i < a->dimensions; i++) {
    if (a->shape[i] < 0 || __builtin_mul_overflow(d->bytes, a->shape[i], &d->bytes)) return "has a negative or enormous extent; check its shape";
    long_dimensions += a->shape[i] > 1;
  }
  put_list(d, "shape=", a->dimensions, a->shape);
  /* Otherwise both orders lay the elements out alike. */
  put_text(d, d->bytes && long_dimensions > 1 && a->order == KEDGE_ORDER_F ? "order=F\n" : "order=C\n");
  return NULL;
}

static const char *describe_bytes(struct description *d, const kedge_field_t *a) {
  if (a->dimensions != 1 || !a->shape || a->shape[0] < 0 || a->block || a->note) return "has no type, so it needs one extent, and can have no block or note";
  d->element_bytes = 1, d->bytes = a->shape[0];
  return NULL;
}

static const char *describe_block(struct description *d, const kedge_field_t *a) {
  const kedge_block_t *b = a->block;
  if (a->same) return "cannot be both a block and the same on every rank";
  if (a->dimensions < 1 || a->dimensions > MAX_BLOCK_DIMENSIONS) return "needs 1 to 8 dimensions to be a block; declare a scalar the same on every rank";
  if (!b->global_shape || !b->offset) return "needs both a global shape and an offset to be a block";
  if (b->array && !kdg_is_name(b->array, MAX_NAME)) return "needs an array name of 1 to 255 bytes of UTF-8, without control characters";
  if (b->array && a->name && strcmp(b->array, a->name)) put_line(d, "array=", b->array);
  put_list(d, "global=", a->dimensions, b->global_shape);
  put_list(d, "offset=", a->dimensions, b->offset);
  put_text(d, "halo=");
  int64_t cells = 1;
  for (int i = 0; i < a->dimensions; i++) {
    int64_t before = b->halo ? b->halo[i] : 0, after = b->halo_after ? b->halo_after[i] : before, global = b->global_shape[i];
    if (global < 0 || __builtin_mul_overflow(cells, global, &cells)) return "has a negative or enormous global extent; check its global shape";
    if (before < 0 || after < 0 || before > a->shape[i] || after > a->shape[i] - before)
      return "has a halo that is negative, or wider than the region; its shape must include the halo at both ends";
    int64_t interior = a->shape[i] - before - after;
    if (b->offset[i] < 0 || b->offset[i] > global - interior) {
      snprintf(d->why, sizeof d->why, "does not fit its global array: without the halo it has %" PRId64 " cells from offset %" PRId64
               " along an extent of %" PRId64 "; offsets count from 0, and skip the halo", interior, b->offset[i], global);
      return d->why;
    }
    if (i) put_letter(d, ',');
    put_number(d, before), put_letter(d, ':'), put_number(d, after);
  }
  put_letter(d, '\n');
  return NULL;
}

const char *kdg_describe(struct description *d, const kedge_field_t *a) {
  d->length = 0;
  const char *problem = a->type ? describe_array(d, a) : describe_bytes(d, a);
  if (!problem && a->block) problem = describe_block(d, a);
  if (!problem && a->note && !kdg_is_name(a->note, MAX_NOTE)) problem = "needs a note of 1 to 1,023 bytes of UTF-8, without control characters";
  if (problem) return problem;
  if (a->note) put_line(d, "value=", a->note);
  if (a->same) put_text(d, "same=0000000000000000\n");
  d->text[d->length] = 0;
  return NULL;
}

void kdg_spell_sum(char digits[SUM_DIGITS], uint64_t sum) {
  for (int i = SUM_DIGITS; i--; sum >>= 4) digits[i] = "0123456789abcdef"[sum & 15];
}

static int protect_array(kedge_t *k, kedge_field_t a) {
  int code = kdg_usable(k);
  if (code) return code;
  struct description d;
  const char *problem = a.type ? kdg_describe(&d, &a) : UNKNOWN_TYPE;
  return problem ? kedge_refuse(k, a.name, problem) : kdg_protect(k, a.name, (uintptr_t)a.ptr, (uint64_t)d.bytes, d.text);
}

int kedge_protect_array(kedge_t *k, const char *name, void *ptr, const char *type, int dimensions, const int64_t *shape, int order) {
  return protect_array(k, (kedge_field_t){name, ptr, type, dimensions, shape, .order = order});
}

int kedge_protect_block(kedge_t *k, const char *name, void *ptr, const char *type, int dimensions, const int64_t *shape, int order,
                        const kedge_block_t *block) {
  static const kedge_block_t nowhere;
  return protect_array(k, (kedge_field_t){name, ptr, type, dimensions, shape, .order = order, .block = block ? block : &nowhere});
}

int kedge_protect_same(kedge_t *k, const char *name, void *ptr, const char *type, int dimensions, const int64_t *shape, int order) {
  return protect_array(k, (kedge_field_t){name, ptr, type, dimensions, shape, .order = order, .same = true});
}

int kedge_describe(kedge_t *k, const char *name, const char *description) {
  int code = kdg_usable(k);
  if (code) return code;
  const struct item *region = kdg_find(&k->regions->list, name);
  if (!region) return kedge_refuse(k, name, "cannot be described before it is protected");
  if (description && strlen(description) >= MAX_DESCRIPTION) return kedge_refuse(k, name, "has a description of over 4,095 bytes; shorten it");
  return kdg_protect(k, name, region->address, region->bytes, description && *description ? description : NULL);
}

struct value kdg_value(const char *description, const char *key) {
  for (const char *line = description; line && *line; line += strcspn(line, "\n"), line += *line == '\n')
    if (!strncmp(line, key, strlen(key))) return (struct value){(int)strcspn(line + strlen(key), "\n"), line + strlen(key)};
  return (struct value){0, ""};
}

bool kdg_differ(const struct item *a, const struct item *b, const char *key) {
  struct value x = kdg_value(a->text, key), y = kdg_value(b->text, key);
  return x.bytes != y.bytes || memcmp(x.text, y.text, (size_t)x.bytes);
}

/* kedge_describe takes any text, so a shape that does not fit the region leaves it plain bytes. */
static uint64_t sum_region(const struct item *region) {
  int64_t shape[MAX_DIMENSIONS], rest = (int64_t)region->bytes;
  bool fortran = *kdg_value(region->text, "order=").text == 'F';
  kedge_field_t array = {.shape = shape, .order = fortran ? KEDGE_ORDER_F : KEDGE_ORDER_C};
  struct strided memory;
  kdg_one_run(&memory, region);
  struct value list = kdg_value(region->text, "shape=");
  for (char *at = (char *)list.text; at < list.text + list.bytes; at++) {
    int64_t extent = strtoll(at, &at, 10);
    if (extent < 1 || rest % extent || array.dimensions == MAX_DIMENSIONS) return kdg_sum_array(&memory, NULL);
    rest /= shape[array.dimensions++] = extent;
  }
  if (!memory.padded || rest % X87_ROOM == 0) memory.array = &array;
  return kdg_sum_array(&memory, NULL);
}

/* Puts a sum of its bytes in the description of each region that is declared the same on every
 * rank. The agents and the leader then compare ranks by their descriptions alone. */
void kdg_sum_same(kedge_t *k) {
  FOR_ITEMS(r, &k->regions->list) {
    struct value same = kdg_value(r->pass ? NULL : r->text, "same=");
    if (same.bytes == SUM_DIGITS) kdg_spell_sum(r->text + (same.text - r->text), sum_region(r));
  }
}

/* Plain values may be floats or not. Releases before 0.4 saved quadruple precision as such. */
static bool floats_differ(const struct item *a, const struct item *b) {
  return kdg_value(a->text, "floats=").bytes && kdg_value(b->text, "floats=").bytes && kdg_differ(a, b, "floats=");
}

/* Fails unless the region's bytes mean what the saved ones do. Plain bytes, on
 * either side, go with anything of their size. Other keys are left to others. */
int kdg_check_meaning(kedge_t *k, const struct item *region, const struct item *saved) {
  static const char *const keys[] = {"type=", "shape=", "order="};
  for (size_t i = 0; region->text && saved->text && i < sizeof keys / sizeof *keys; i++) {
    struct value own = kdg_value(region->text, keys[i]), other = kdg_value(saved->text, keys[i]);
    if (kdg_differ(region, saved, keys[i]))
      return kdg_fail(k, KEDGE_EMISMATCH, "region \"%s\" of rank %d has %s(%.*s), but was saved with %s(%.*s); restore into an array like the saved one, and convert that",
                      region->name, k->rank, keys[i], own.bytes, own.text, keys[i], other.bytes, other.text);
  }
  if (floats_differ(region, saved))
    return kdg_fail(k, KEDGE_EMISMATCH, "region \"%s\" of rank %d has another type than was saved: one is an integer of 16 bytes, and the other a real; "
                    "restore into an array like the saved one, and convert that", region->name, k->rank);
  if (region->bytes == saved->bytes) return KEDGE_OK;
  return kdg_fail(k, KEDGE_EMISMATCH, "region \"%s\" of rank %d has %zu bytes, but %zu were saved; size it with kedge_saved_size", region->name,
                  k->rank, (size_t)region->bytes, (size_t)saved->bytes);
}
