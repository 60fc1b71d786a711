/* The calls that protect memory, with a typed pointer. Given a void *, cgo checks the whole Go object
 * around the memory, and panics if another of its fields holds a pointer. */
#include "c/kedge.h"

static inline int protect(kedge_t *k, const char *name, char *ptr, size_t bytes) { return kedge_protect(k, name, ptr, bytes); }

static inline int protect_array(kedge_t *k, const char *name, char *ptr, const char *type, int dimensions, const int64_t *shape, int order) {
  return kedge_protect_array(k, name, ptr, type, dimensions, shape, order);
}

static inline int protect_same(kedge_t *k, const char *name, char *ptr, const char *type, int dimensions, const int64_t *shape, int order) {
  return kedge_protect_same(k, name, ptr, type, dimensions, shape, order);
}

static inline int protect_block(kedge_t *k, const char *name, char *ptr, const char *type, int dimensions, const int64_t *shape, int order,
                                const kedge_block_t *block) {
  return kedge_protect_block(k, name, ptr, type, dimensions, shape, order, block);
}

static inline int pass_field(kedge_t *k, const kedge_field_t *described, char *ptr) {
  kedge_field_t field = *described;
  field.ptr = ptr;
  return kedge_fields(k, &field, 1);
}
