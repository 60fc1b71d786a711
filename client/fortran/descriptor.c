/* kedge_field, which has to be C, since Fortran cannot ask for an array's strides. */
#include <ISO_Fortran_binding.h>
#include <kedge.h>
#include <stdio.h>
#include <string.h>

/* type(kedge_t) of kedge.F90. */
typedef struct {
  kedge_t *core;
} handle_t;

/* The arguments that arguments.inc declares. An absent one is NULL. */
struct call {
  const CFI_cdesc_t *name, *array, *global_shape, *offset, *halo, *halo_after, *array_name;
  const int32_t *same;
};

/* Any name that is cut short here is too long for the core anyway. */
enum { NAME_BYTES = 1024, TYPE_BYTES = 24 };

/* A field, with all that it points to. */
struct field {
  kedge_field_t core;
  kedge_block_t block;
  char name[NAME_BYTES], array_name[NAME_BYTES], type[TYPE_BYTES];
  int64_t shape[CFI_MAX_RANK], strides[CFI_MAX_RANK], lists[4][CFI_MAX_RANK];
  const char *problem;
};

/* Only a descriptor's first three fields are the same for all compilers, and two
 * compilers may give different layouts one version. So the name, whose other
 * fields are known, must read as it should too. */
static int is_readable(const CFI_cdesc_t *name, const CFI_cdesc_t *array) {
  return name->version == CFI_VERSION && array->version == CFI_VERSION && name->type == CFI_type_char && name->rank == 0 &&
         name->attribute == CFI_attribute_other && (size_t)array->rank <= CFI_MAX_RANK;
}

static const char *terminate(const CFI_cdesc_t *name, char terminated[NAME_BYTES]) {
  const char *text = name->base_addr;
  size_t length = name->elem_len;
  while (length > 0 && text[length - 1] == ' ') length--;
  if (length >= NAME_BYTES) length = NAME_BYTES - 1;
  terminated[length] = 0;
  return length ? memcpy(terminated, text, length) : terminated;
}

/* printf would take longer than a small field's copy. */
static const char *spell_type(char letter, size_t bytes, char type[TYPE_BYTES]) {
  char *first = type + TYPE_BYTES;
  *--first = 0;
  do *--first = (char)('0' + bytes % 10);
  while (bytes /= 10);
  *--first = letter;
  return first;
}

static void measure(struct field *f, const CFI_cdesc_t *array) {
  if (!array->base_addr) f->problem = "is not allocated; allocate it first";
  else if (array->rank > 0 && array->dim[array->rank - 1].extent == -1) f->problem = "is an assumed-size array; pass a section with an upper bound, such as a(1:n)";
  for (int i = 0; i < array->rank; i++) f->shape[i] = array->dim[i].extent > 0 ? array->dim[i].extent : 0, f->strides[i] = array->dim[i].sm;
}

/* Returns a list with an integer for each dimension, or NULL. */
static const int64_t *widen(struct field *f, const CFI_cdesc_t *list, int64_t wide[CFI_MAX_RANK]) {
  if (!list) return NULL;
  if (list->rank != 1 || list->dim[0].extent != f->core.dimensions || (list->type != CFI_type_int32_t && list->type != CFI_type_int64_t)) {
    f->problem = "needs an integer for each of its dimensions in its global shape, its offset and its halo";
    return NULL;
  }
  for (int i = 0; i < f->core.dimensions; i++) {
    const void *element = (const char *)list->base_addr + i * list->dim[0].sm;
    wide[i] = list->type == CFI_type_int32_t ? *(const int32_t *)element : *(const int64_t *)element;
  }
  return wide;
}

static void place(struct field *f, const struct call *c) {
  if (!c->global_shape && !c->offset && !c->halo && !c->halo_after && !c->array_name) return;
  f->block.global_shape = widen(f, c->global_shape, f->lists[0]);
  f->block.offset = widen(f, c->offset, f->lists[1]);
  f->block.halo = widen(f, c->halo, f->lists[2]);
  f->block.halo_after = widen(f, c->halo_after, f->lists[3]);
  f->block.array = c->array_name ? terminate(c->array_name, f->array_name) : NULL;
  f->core.block = &f->block;
}

static int pass_field(kedge_t *k, char letter, const struct call *c) {
  struct field f;
  f.core = (kedge_field_t){.name = terminate(c->name, f.name), .shape = f.shape, .strides = f.strides, .order = KEDGE_ORDER_F};
  f.problem = is_readable(c->name, c->array) ? NULL : "comes from another compiler than libkedge_fortran; build Kedge with the program's FC";
  if (!f.problem) {
    f.core.ptr = c->array->base_addr, f.core.dimensions = c->array->rank;
    f.core.type = spell_type(letter, c->array->elem_len, f.type);
    f.core.same = c->same && *c->same;
    place(&f, c);
    measure(&f, c->array);
  }
  if (f.problem) {
    char why[KEDGE_ERROR_BYTES];
    snprintf(why, sizeof why, "field \"%.255s\" %s", f.name, f.problem);
    kedge_cancel(k, why); /* so the core reads nothing but the name */
  }
  return kedge_fields(k, &f.core, 1);
}

#define SPECIFIC(suffix, letter)                                                                                                            \
  void kedge_field_##suffix(const handle_t *k, const CFI_cdesc_t *name, const CFI_cdesc_t *array, const CFI_cdesc_t *global_shape,          \
                            const CFI_cdesc_t *offset, const CFI_cdesc_t *halo, const CFI_cdesc_t *halo_after, const CFI_cdesc_t *array_name, \
                            const int32_t *same, int *ierr) {                                                                               \
    int code = pass_field(k->core, letter, &(struct call){name, array, global_shape, offset, halo, halo_after, array_name, same});          \
    if (ierr) *ierr = code;                                                                                                                 \
  }

/* The letters are stored, so they may not change. A type that NumPy lacks is V, which is known by its size alone. */
SPECIFIC(integer1, 'i')
SPECIFIC(integer2, 'i')
SPECIFIC(integer4, 'i')
SPECIFIC(integer8, 'i')
SPECIFIC(integer16, 'V')
SPECIFIC(real4, 'f')
SPECIFIC(real8, 'f')
SPECIFIC(real10, 'f')
SPECIFIC(real16, 'q')
SPECIFIC(complex4, 'c')
SPECIFIC(complex8, 'c')
SPECIFIC(complex10, 'c')
SPECIFIC(complex16, 'q')
SPECIFIC(logical1, 'b')
SPECIFIC(logical2, 'V')
SPECIFIC(logical4, 'V')
SPECIFIC(logical8, 'V')
SPECIFIC(character, 'S')
