/* The procedures of each rank that ranks.inc declares for gfortran. Each passes its arguments on to the one of any rank, in forward.F90.
 * A Fortran procedure would drop the span, which kedge_check_span needs. */
#include <ISO_Fortran_binding.h>
#include <string.h>

#include "gfortran.h"

#ifdef CFI_type_kind_shift /* which only gfortran's header has */

/* An empty array may have any extent below 1. This gives it 0, since -1 is the mark of an assumed size. */
static struct gfortran_array *mend(struct gfortran_array *copy, const struct gfortran_array *array, int rank) {
  if (array->first) memcpy(copy, array, offsetof(struct gfortran_array, dim) + (size_t)rank * sizeof *copy->dim);
  copy->rank = (signed char)rank;
  for (int i = 0; i < rank; i++)
    if (copy->dim[i].upper < copy->dim[i].lower) copy->dim[i].upper = copy->dim[i].lower - 1;
  return copy;
}

#define PARAMETERS                                                                                                                         \
  void *k, void *name, struct gfortran_array *array, void *global_shape, void *offset, void *halo, void *halo_after, void *array_name, \
      void *same, void *ierr, size_t name_bytes, size_t array_name_bytes
#define RANK(type, rank)                                                                                                          \
  void kedge_field_##type##_##rank##_(PARAMETERS) {                                                                               \
    kedge_field_##type##_(k, name, mend(&(struct gfortran_array){0}, array, rank), global_shape, offset, halo, halo_after, array_name, \
                          same, ierr, name_bytes, array_name_bytes);                                                              \
  }
#define RANKS(type)                                                                                               \
  void kedge_field_##type##_(PARAMETERS);                                                                         \
  RANK(type, 1) RANK(type, 2) RANK(type, 3) RANK(type, 4) RANK(type, 5) RANK(type, 6) RANK(type, 7) RANK(type, 8) \
  RANK(type, 9) RANK(type, 10) RANK(type, 11) RANK(type, 12) RANK(type, 13) RANK(type, 14) RANK(type, 15)

RANKS(integer1) RANKS(integer2) RANKS(integer4) RANKS(integer8) RANKS(integer16)
RANKS(real4) RANKS(real8) RANKS(real16) RANKS(complex4) RANKS(complex8) RANKS(complex16)
RANKS(logical1) RANKS(logical2) RANKS(logical4) RANKS(logical8)
#ifdef __x86_64__
RANKS(real10) RANKS(complex10)
#endif

#endif
