/* What a region's bytes mean. A description is lines of key=value, which
 * docs/bundle-format.md defines. Each meaning has one spelling, so that two
 * descriptions are compared as text. */
#include "internal.h"

#include <inttypes.h>

enum { MAX_DIMENSIONS = 64, MAX_BLOCK_DIMENSIONS = 8, MAX_TYPE = 255, SUM_DIGITS = 16 };

/* Writes the type's line, and returns the size of an element, or -1. */
static int64_t describe_type(FILE *out, const char *type) {
  if (!kdg_is_name(type, MAX_TYPE)) return -1;
  char order = strchr("<>|=", *type) ? *type++ : '=', kind = *type, *fields;
  if (!kind || !strchr("biufcqSUV", kind) || type[1] < '0' || type[1] > '9') return -1;
  int64_t size = strtoll(type + 1, &fields, 10);
  if (size > INT32_MAX || (*fields && *fields != ' ')) return -1;
  /* NumPy has no name for these, so to a reader or a restore they are plain values. */
  if (kind == 'q') return size == 16 || size == 32 ? fprintf(out, "type=|V%" PRId64 "\nfloats=binary128\n", size), size : -1;
  if (kind == 'S' || kind == 'V' || (size == 1 && kind != 'U')) order = '|';
  else if (order == '=' || order == '|') order = __BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__ ? '<' : '>';
  fprintf(out, "type=%c%c%" PRId64 "%s\n", order, kind, size, fields);
  return kind == 'U' ? 4 * size : size;
}

/* Returns why the arguments describe no array, or NULL. */
static const char *describe_array(FILE *out, const char *type, int dimensions, const int64_t *shape, int order, int64_t *bytes) {
  if ((*bytes = describe_type(out, type)) < 0) return "has an unknown type; name it as NumPy does, such as \"f8\" or \"i4\"";
  if (dimensions < 0 || dimensions > MAX_DIMENSIONS || (dimensions && !shape)) return "needs a shape of 0 to 64 dimensions";
  if (order != KEDGE_ORDER_C && order != KEDGE_ORDER_F) return "has an unknown order; use KEDGE_ORDER_C or KEDGE_ORDER_F";
  int long_dimensions = 0;
  fputs("shape=", out);
  for (int i = 0; i < dimensions; i++) {
    if (shape[i] < 0 || __builtin_mul_overflow(*bytes, shape[i], bytes)) return "has a negative or enormous extent; check its shape";
    fprintf(out, "%s%" PRId64, i ? "," : "", shape[i]);
    long_dimensions += shape[i] > 1;
  }
  /* Otherwise both orders lay the elements out alike. */
  fprintf(out, "\norder=%c\n", *bytes && long_dimensions > 1 ? order : KEDGE_ORDER_C);
  return NULL;
}

static void describe_list(FILE *out, const char *key, int dimensions, const int64_t *list) {
  fputs(key, out);
  for (int i = 0; i < dimensions; i++) fprintf(out, "%s%" PRId64, i ? "," : "", list[i]);
  fputc('\n', out);
}

/* Returns why a block of this shape cannot lie there, or NULL. */
static const char *describe_block(FILE *out, const char *name, int dimensions, const int64_t *shape, const kedge_block_t *b, char why[REASON_BYTES]) {
  if (dimensions < 1 || dimensions > MAX_BLOCK_DIMENSIONS) return "needs 1 to 8 dimensions to be a block; declare a scalar the same on every rank";
  if (!b->global_shape || !b->offset) return "needs both a global shape and an offset to be a block";
  if (b->array && !kdg_is_name(b->array, MAX_NAME)) return "needs an array name of 1 to 255 bytes of UTF-8, without control characters";
  if (b->array && name && strcmp(b->array, name)) fprintf(out, "array=%s\n", b->array);
  describe_list(out, "global=", dimensions, b->global_shape);
  describe_list(out, "offset=", dimensions, b->offset);
  fputs("halo=", out);
  int64_t cells = 1;
  for (int i = 0; i < dimensions; i++) {
    int64_t before = b->halo ? b->halo[i] : 0, after = b->halo_after ? b->halo_after[i] : before, global = b->global_shape[i];
    if (global < 0 || __builtin_mul_overflow(cells, global, &cells)) return "has a negative or enormous global extent; check its global shape";
    if (before < 0 || after < 0 || before > shape[i] || after > shape[i] - before)
      return "has a halo that is negative, or wider than the region; its shape must include the halo at both ends";
    int64_t interior = shape[i] - before - after;
    if (b->offset[i] < 0 || b->offset[i] > global - interior) {
      snprintf(why, REASON_BYTES, "does not fit its global array: without the halo it has %" PRId64 " cells from offset %" PRId64
               " along an extent of %" PRId64 "; offsets count from 0, and skip the halo", interior, b->offset[i], global);
      return why;
    }
    fprintf(out, "%s%" PRId64 ":%" PRId64, i ? "," : "", before, after);
  }
  fputc('\n', out);
  return NULL;
}

/* An array, as the caller gave it. */
struct array {
  void *ptr;
  const char *type;
  int dimensions;
  const int64_t *shape;
  int order;
  const kedge_block_t *block;
  bool same;
};

static int protect_array(kedge_t *k, const char *name, struct array a) {
  int code = kdg_usable(k);
  if (code) return code;
  char description[MAX_DESCRIPTION], why[REASON_BYTES];
  FILE *out = fmemopen(description, sizeof description, "w");
  if (!out) return kdg_refuse(k, name, kdg_fail_errno(k, "describe the region"));
  int64_t bytes;
  const char *problem = describe_array(out, a.type, a.dimensions, a.shape, a.order, &bytes);
  if (!problem && a.block) problem = describe_block(out, name, a.dimensions, a.shape, a.block, why);
  if (a.same) fprintf(out, "same=%0*d\n", SUM_DIGITS, 0);
  fclose(out);
  return problem ? kedge_refuse(k, name, problem) : kdg_protect(k, name, (uintptr_t)a.ptr, (uint64_t)bytes, description);
}

int kedge_protect_array(kedge_t *k, const char *name, void *ptr, const char *type, int dimensions, const int64_t *shape, int order) {
  return protect_array(k, name, (struct array){ptr, type, dimensions, shape, order, NULL, false});
}

int kedge_protect_block(kedge_t *k, const char *name, void *ptr, const char *type, int dimensions, const int64_t *shape, int order,
                        const kedge_block_t *block) {
  static const kedge_block_t nowhere;
  return protect_array(k, name, (struct array){ptr, type, dimensions, shape, order, block ? block : &nowhere, false});
}

int kedge_protect_same(kedge_t *k, const char *name, void *ptr, const char *type, int dimensions, const int64_t *shape, int order) {
  return protect_array(k, name, (struct array){ptr, type, dimensions, shape, order, NULL, true});
}

int kedge_describe(kedge_t *k, const char *name, const char *description) {
  int code = kdg_usable(k);
  if (code) return code;
  const struct item *region = kdg_find(&k->regions, name);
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

/* Puts a sum of its bytes in the description of each region that is declared the same on every
 * rank. The agents and the leader then compare ranks by their descriptions alone. */
void kdg_sum_same(kedge_t *k) {
  for (struct item *r = k->regions.at; r < k->regions.at + k->regions.count; r++) {
    struct value same = kdg_value(r->text, "same=");
    if (same.bytes != SUM_DIGITS) continue;
    char digits[SUM_DIGITS + 1];
    snprintf(digits, sizeof digits, "%016" PRIx64, kdg_sum(0, kdg_pointer(r->address), r->bytes));
    memcpy(r->text + (same.text - r->text), digits, SUM_DIGITS);
  }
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
  if (region->bytes == saved->bytes) return KEDGE_OK;
  return kdg_fail(k, KEDGE_EMISMATCH, "region \"%s\" of rank %d has %zu bytes, but %zu were saved; size it with kedge_saved_size", region->name,
                  k->rank, (size_t)region->bytes, (size_t)saved->bytes);
}
