/* kedge_field, which has to be C, since Fortran cannot ask for an array's strides. */
#include <ISO_Fortran_binding.h>
#include <kedge.h>
#include <stdbool.h>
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
  const CFI_cdesc_t *size;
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

static bool is_integer(const CFI_cdesc_t *list) { return list->type == CFI_type_int32_t || list->type == CFI_type_int64_t; }

static int64_t integer_at(const CFI_cdesc_t *list, const void *element) {
  return list->type == CFI_type_int32_t ? *(const int32_t *)element : *(const int64_t *)element;
}

/* gfortran describes a(2:0) just as it does an assumed-size array. size() of the latter does not compile, so size= tells them apart. */
static void measure(struct field *f, const CFI_cdesc_t *array, const CFI_cdesc_t *size) {
  int64_t elements = 1;
  for (int i = 0; i < array->rank; i++) {
    f->shape[i] = array->dim[i].extent > 0 ? array->dim[i].extent : 0;
    f->strides[i] = array->dim[i].sm;
    elements *= f->shape[i];
  }
  bool is_size_right = !size || (size->rank == 0 && is_integer(size) && integer_at(size, size->base_addr) == elements);
  if (!array->base_addr)
    f->problem = "is not allocated; allocate it first";
  else if (!is_size_right)
    f->problem = "does not have as many elements as its size= says; give that as size(a), and give an assumed-size array its bounds, as in a(1:n)";
  else if (!size && array->rank > 0 && array->dim[array->rank - 1].extent == -1)
    f->problem = "is an assumed-size array, or an empty one such as a(2:0), which gfortran describes alike; "
                 "give the first its bounds, as in a(1:n), and add size=size(a(i:j)) to the second";
}

/* Returns a list with an integer for each dimension, or NULL. */
static const int64_t *widen(struct field *f, const CFI_cdesc_t *list, int64_t wide[CFI_MAX_RANK]) {
  if (!list) return NULL;
  if (list->rank != 1 || list->dim[0].extent != f->core.dimensions || !is_integer(list)) {
    f->problem = "needs an integer for each of its dimensions in its global shape, its offset and its halo";
    return NULL;
  }
  for (int i = 0; i < f->core.dimensions; i++) wide[i] = integer_at(list, (const char *)list->base_addr + i * list->dim[0].sm);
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

/* Fails the loop, after which the core reads nothing of a field but its name. */
static void refuse(kedge_t *k, const char *name, const char *problem) {
  char why[KEDGE_ERROR_BYTES];
  snprintf(why, sizeof why, "field \"%.255s\" %s", name, problem);
  kedge_cancel(k, why);
}

/* The start of gfortran's own descriptor, which is part of the ABI of libgfortran.so.5. */
struct gfortran_array {
  const void *first;
  ptrdiff_t offset, element_bytes;
  int version;
  signed char rank, type;
  short attribute;
  ptrdiff_t span; /* the unit of its strides, in bytes */
};

/* Only forward.F90 calls this. A span of more than one element marks a pointer to a part of each record. gfortran begins
 * a section of such a pointer at the wrong address, and describes it just as it does a whole pointer.
 * No array has a span of less, but gfortran never sets that of one which `a = reshape(...)` or the like allocates. */
void kedge_check_span_(const handle_t *k, char *name, struct gfortran_array *array, size_t name_bytes) {
  char terminated[NAME_BYTES];
  if (!array->first || !array->rank) return;
  if (array->span < array->element_bytes) array->span = array->element_bytes;
  if (array->span == array->element_bytes) return;
  refuse(k->core, terminate(&(CFI_cdesc_t){.base_addr = name, .elem_len = name_bytes}, terminated),
         "looks like a pointer to a component, which gfortran may misplace; name the component itself, as in cells%salt, "
         "or if it is allocatable, give it an allocate statement");
}

static int pass_field(kedge_t *k, char letter, int most_dimensions, const struct call *c) {
  struct field f;
  f.core = (kedge_field_t){.name = terminate(c->name, f.name), .shape = f.shape, .strides = f.strides, .order = KEDGE_ORDER_F};
  f.problem = is_readable(c->name, c->array) ? NULL : "comes from another compiler than libkedge_fortran; build Kedge with the program's FC";
  if (!f.problem) {
    f.core.ptr = c->array->base_addr, f.core.dimensions = c->array->rank;
    f.core.type = spell_type(letter, c->array->elem_len / (letter == 'U' ? 4 : 1), f.type);
    f.core.same = c->same && *c->same;
    place(&f, c);
    measure(&f, c->array, c->size);
    if (c->array->rank > most_dimensions) f.problem = "is an array of text; give kedge_texts a whole allocatable array of a fixed length, which may be a copy of the whole of this one";
  }
  if (f.problem) refuse(k, f.name, f.problem);
  return kedge_fields(k, &f.core, 1);
}

#define PARAMETERS                                                                                                          \
  const handle_t *k, const CFI_cdesc_t *name, const CFI_cdesc_t *array, const CFI_cdesc_t *global_shape,                    \
      const CFI_cdesc_t *offset, const CFI_cdesc_t *halo, const CFI_cdesc_t *halo_after, const CFI_cdesc_t *array_name,     \
      const int32_t *same, int *ierr
#define BOUNDED(suffix, letter, most_dimensions)                                                                            \
  void kedge_field_##suffix##_sized(PARAMETERS, const CFI_cdesc_t *size) {                                                  \
    struct call call = {name, array, global_shape, offset, halo, halo_after, array_name, same, size};                       \
    int code = pass_field(k->core, letter, most_dimensions, &call);                                                         \
    if (ierr) *ierr = code;                                                                                                 \
  }                                                                                                                         \
  void kedge_field_##suffix(PARAMETERS) {                                                                                   \
    kedge_field_##suffix##_sized(k, name, array, global_shape, offset, halo, halo_after, array_name, same, ierr, NULL);     \
  }
#define SPECIFIC(suffix, letter) BOUNDED(suffix, letter, CFI_MAX_RANK)

/* The letters are stored, so they may not change. A logical that NumPy lacks is V, which is known by its size alone. */
SPECIFIC(integer1, 'i')
SPECIFIC(integer2, 'i')
SPECIFIC(integer4, 'i')
SPECIFIC(integer8, 'i')
SPECIFIC(integer16, 'w')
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
SPECIFIC(logical16, 'w')
SPECIFIC(texts, 'S')
BOUNDED(character, 'S', 0) /* see texts.inc */
BOUNDED(character4, 'U', 0)
