/* The part of the Fortran module that has to be C: array descriptors and MPI handles. */
#include <ISO_Fortran_binding.h>
#include <kedge_mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

/* type(kedge_t) of kedge.f90. */
typedef struct {
  kedge_t *core;
  char refusal[512]; /* why the latest call never reached the core, or "" */
} handle_t;

/* Sets the array's size, or says why Kedge cannot take the array. */
static const char *measure(const CFI_cdesc_t *array, size_t *bytes) {
  *bytes = array->elem_len;
  if (!array->base_addr) return "is not allocated: allocate it first";
  if (array->rank > 0 && array->dim[array->rank - 1].extent == -1)
    return "is an assumed-size array: pass a section with an upper bound, such as a(1:n)";
  int dense = 1;
  for (int i = 0; i < array->rank; i++) {
    CFI_index_t extent = array->dim[i].extent;
    /* CFI_is_contiguous refuses a stride that is never taken, as in a(:, j:j:2). */
    if (extent > 1 && array->dim[i].sm != (CFI_index_t)*bytes) dense = 0;
    *bytes *= extent > 0 ? (size_t)extent : 0;
  }
  return dense || *bytes == 0 ? NULL : "is not contiguous: protect the whole array that it is a section of";
}

/* Applications call this directly. Given a Fortran procedure in between, gfortran
 * passes a temporary copy of a section like cells%salt, and the copy looks contiguous. */
void kedge_fortran_protect(handle_t *k, const CFI_cdesc_t *name, const CFI_cdesc_t *array, int *ierr) {
  const char *text = name->base_addr;
  size_t length = name->elem_len, bytes;
  while (length > 0 && text[length - 1] == ' ') length--;

  const char *problem = measure(array, &bytes);
  char *terminated = problem ? NULL : strndup(text, length);
  if (!terminated) {
    snprintf(k->refusal, sizeof k->refusal, "region \"%.*s\" %s", (int)(length < 255 ? length : 255), text,
             problem ? problem : "cannot be added: memory ran out");
    *ierr = problem ? KEDGE_EINVAL : KEDGE_ESYSTEM;
    return;
  }
  k->refusal[0] = '\0';
  *ierr = kedge_protect(k->core, terminated, array->base_addr, bytes);
  free(terminated);
}

int kedge_fortran_open_mpi(kedge_t **k, const char *job, MPI_Fint comm) {
  return kedge_open_mpi(k, job, MPI_Comm_f2c(comm));
}

int kedge_fortran_advise_mpi(kedge_t *k, unsigned *advice, MPI_Fint comm) {
  return kedge_advise_mpi(k, advice, MPI_Comm_f2c(comm));
}
