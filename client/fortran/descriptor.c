/* The part of the Fortran module that has to be C: array descriptors and MPI handles. */
#include <ISO_Fortran_binding.h>
#include <kedge_mpi.h>
#include <stdio.h>
#include <string.h>

/* type(kedge_t) of kedge.f90. */
typedef struct {
  kedge_t *core;
} handle_t;

/* Only a descriptor's first three fields are the same for all compilers, and two
 * compilers may give different layouts one version. So the name, whose other
 * fields are known, must read as it should too. */
static int is_readable(const CFI_cdesc_t *name, const CFI_cdesc_t *array) {
  return name->version == CFI_VERSION && array->version == CFI_VERSION && name->type == CFI_type_char && name->rank == 0 &&
         name->attribute == CFI_attribute_other && (size_t)array->rank <= CFI_MAX_RANK;
}

/* Sets the array's shape and size, or says why Kedge cannot take the array. */
static const char *measure(const CFI_cdesc_t *array, int64_t shape[CFI_MAX_RANK], size_t *bytes) {
  *bytes = array->elem_len;
  if (!array->base_addr) return "is not allocated: allocate it first";
  if (array->rank > 0 && array->dim[array->rank - 1].extent == -1)
    return "is an assumed-size array: pass a section with an upper bound, such as a(1:n)";
  int dense = 1;
  for (int i = 0; i < array->rank; i++) {
    shape[i] = array->dim[i].extent > 0 ? array->dim[i].extent : 0;
    /* CFI_is_contiguous refuses a stride that is never taken, as in a(:, j:j:2). */
    if (shape[i] > 1 && array->dim[i].sm != (CFI_index_t)*bytes) dense = 0;
    *bytes *= (size_t)shape[i];
  }
  return dense || *bytes == 0 ? NULL : "is not contiguous: protect the whole array that it is a section of";
}

/* The core's letter for a type. Any type that C lacks is V, which is known by its size alone. */
static char letter_of(CFI_type_t type) {
  if (type == CFI_type_int8_t || type == CFI_type_int16_t || type == CFI_type_int32_t || type == CFI_type_int64_t) return 'i';
  if (type == CFI_type_float || type == CFI_type_double || type == CFI_type_long_double) return 'f';
  if (type == CFI_type_float_Complex || type == CFI_type_double_Complex || type == CFI_type_long_double_Complex) return 'c';
#ifdef CFI_type_float128
  if (type == CFI_type_float128 || type == CFI_type_float128_Complex) return 'q';
#endif
  return type == CFI_type_Bool ? 'b' : type == CFI_type_char ? 'S' : 'V';
}

/* Any name that is cut short here is too long for the core anyway. */
enum { NAME_BYTES = 1024 };

static const char *terminate(const CFI_cdesc_t *name, char terminated[NAME_BYTES]) {
  const char *text = name->base_addr;
  size_t length = name->elem_len;
  while (length > 0 && text[length - 1] == ' ') length--;
  snprintf(terminated, NAME_BYTES, "%.*s", (int)(length < NAME_BYTES ? length : NAME_BYTES), text);
  return terminated;
}

/* A region, as the core wants it. */
struct region {
  char name[NAME_BYTES], type[32];
  int64_t shape[CFI_MAX_RANK];
  const char *problem;
};

static struct region region_of(const CFI_cdesc_t *name, const CFI_cdesc_t *array) {
  struct region r = {.problem = "comes from another compiler than libkedge_fortran: build Kedge with the program's MPIFC and MPICC"};
  size_t bytes;
  terminate(name, r.name);
  if (is_readable(name, array)) r.problem = measure(array, r.shape, &bytes);
  snprintf(r.type, sizeof r.type, "%c%zu", letter_of(array->type), array->elem_len);
  return r;
}

/* Applications call these three directly. Given a Fortran procedure in between, gfortran
 * passes a temporary copy of a section like cells%salt, and the copy looks contiguous. */
void kedge_fortran_protect(handle_t *k, const CFI_cdesc_t *name, const CFI_cdesc_t *array, int *ierr) {
  struct region r = region_of(name, array);
  *ierr = r.problem ? kedge_refuse(k->core, r.name, r.problem)
                    : kedge_protect_array(k->core, r.name, array->base_addr, r.type, array->rank, r.shape, KEDGE_ORDER_F);
}

void kedge_fortran_protect_same(handle_t *k, const CFI_cdesc_t *name, const CFI_cdesc_t *array, int *ierr) {
  struct region r = region_of(name, array);
  *ierr = r.problem ? kedge_refuse(k->core, r.name, r.problem)
                    : kedge_protect_same(k->core, r.name, array->base_addr, r.type, array->rank, r.shape, KEDGE_ORDER_F);
}

/* Returns a list with an integer for each dimension, or NULL if it is absent or r has a problem. */
static const int64_t *widen(const CFI_cdesc_t *list, int dimensions, int64_t wide[CFI_MAX_RANK], struct region *r) {
  if (!list || r->problem) return NULL;
  if (list->rank != 1 || list->dim[0].extent != dimensions || (list->type != CFI_type_int32_t && list->type != CFI_type_int64_t)) {
    r->problem = "needs an integer for each of its dimensions in its global shape, its offset and its halo";
    return NULL;
  }
  for (int i = 0; i < dimensions; i++) {
    const void *element = (const char *)list->base_addr + i * list->dim[0].sm;
    wide[i] = list->type == CFI_type_int32_t ? *(const int32_t *)element : *(const int64_t *)element;
  }
  return wide;
}

void kedge_fortran_protect_block(handle_t *k, const CFI_cdesc_t *name, const CFI_cdesc_t *array, const CFI_cdesc_t *global_shape,
                                 const CFI_cdesc_t *offset, int *ierr, const CFI_cdesc_t *halo, const CFI_cdesc_t *halo_after,
                                 const CFI_cdesc_t *array_name) {
  struct region r = region_of(name, array);
  int64_t lists[4][CFI_MAX_RANK];
  char terminated[NAME_BYTES];
  kedge_block_t block = {.array = array_name ? terminate(array_name, terminated) : NULL};
  block.global_shape = widen(global_shape, array->rank, lists[0], &r);
  block.offset = widen(offset, array->rank, lists[1], &r);
  block.halo = widen(halo, array->rank, lists[2], &r);
  block.halo_after = widen(halo_after, array->rank, lists[3], &r);
  *ierr = r.problem ? kedge_refuse(k->core, r.name, r.problem)
                    : kedge_protect_block(k->core, r.name, array->base_addr, r.type, array->rank, r.shape, KEDGE_ORDER_F, &block);
}

int kedge_fortran_open_mpi(kedge_t **k, const char *job, MPI_Fint comm) {
  return kedge_open_mpi(k, job, MPI_Comm_f2c(comm));
}

int kedge_fortran_advise_mpi(kedge_t *k, unsigned *advice, MPI_Fint comm) {
  return kedge_advise_mpi(k, advice, MPI_Comm_f2c(comm));
}
