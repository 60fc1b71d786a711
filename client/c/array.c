/* What a region's bytes mean. A description is lines of key=value, which
 * docs/bundle-format.md defines. Each meaning has one spelling, so that two
 * descriptions are compared as text. */
#include "internal.h"

#include <inttypes.h>

enum { MAX_DIMENSIONS = 64, MAX_TYPE = 255 };

/* Writes the type's line, and returns the size of an element, or -1. */
static int64_t describe_type(FILE *out, const char *type) {
  if (!kdg_is_name(type, MAX_TYPE)) return -1;
  char order = strchr("<>|=", *type) ? *type++ : '=', kind = *type, *fields;
  if (!kind || !strchr("biufcSUV", kind) || type[1] < '0' || type[1] > '9') return -1;
  int64_t size = strtoll(type + 1, &fields, 10);
  if (size > INT32_MAX || (*fields && *fields != ' ')) return -1;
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

int kedge_protect_array(kedge_t *k, const char *name, void *ptr, const char *type, int dimensions, const int64_t *shape, int order) {
  int code = kdg_usable(k);
  if (code) return code;
  char description[MAX_DESCRIPTION];
  FILE *out = fmemopen(description, sizeof description, "w");
  if (!out) return kdg_refuse(k, name, kdg_fail_errno(k, "describe the region"));
  int64_t bytes;
  const char *problem = describe_array(out, type, dimensions, shape, order, &bytes);
  fclose(out);
  return problem ? kedge_refuse(k, name, problem) : kdg_protect(k, name, (uintptr_t)ptr, (uint64_t)bytes, description);
}

int kedge_describe(kedge_t *k, const char *name, const char *description) {
  int code = kdg_usable(k);
  if (code) return code;
  const struct item *region = kdg_find(&k->regions, name);
  if (!region) return kedge_refuse(k, name, "cannot be described before it is protected");
  if (description && strlen(description) >= MAX_DESCRIPTION) return kedge_refuse(k, name, "has a description of over 4,095 bytes; shorten it");
  return kdg_protect(k, name, region->address, region->bytes, description && *description ? description : NULL);
}

struct value {
  int bytes;
  const char *text;
};

static struct value value_of(const char *description, const char *key) {
  for (const char *line = description; *line; line += strcspn(line, "\n"), line += *line == '\n')
    if (!strncmp(line, key, strlen(key))) return (struct value){(int)strcspn(line + strlen(key), "\n"), line + strlen(key)};
  return (struct value){0, ""};
}

/* Fails unless the region's bytes mean what the saved ones do. Plain bytes, on
 * either side, go with anything of their size. Other keys are left to others. */
int kdg_check_meaning(kedge_t *k, const struct item *region, const struct item *saved) {
  static const char *const keys[] = {"type=", "shape=", "order="};
  for (size_t i = 0; region->text && saved->text && i < sizeof keys / sizeof *keys; i++) {
    struct value own = value_of(region->text, keys[i]), other = value_of(saved->text, keys[i]);
    if (own.bytes != other.bytes || memcmp(own.text, other.text, (size_t)own.bytes))
      return kdg_fail(k, KEDGE_EMISMATCH, "region \"%s\" of rank %d has %s(%.*s), but was saved with %s(%.*s); restore into an array like the saved one, and convert that",
                      region->name, k->rank, keys[i], own.bytes, own.text, keys[i], other.bytes, other.text);
  }
  if (region->bytes == saved->bytes) return KEDGE_OK;
  return kdg_fail(k, KEDGE_EMISMATCH, "region \"%s\" of rank %d has %zu bytes, but %zu were saved; size it with kedge_saved_size", region->name,
                  k->rank, (size_t)region->bytes, (size_t)saved->bytes);
}
