/* gfortran's own descriptor, which is part of the ABI of libgfortran.so.5. */
#ifndef KEDGE_GFORTRAN_H
#define KEDGE_GFORTRAN_H

#include <stddef.h>

struct gfortran_array {
  const void *first;
  ptrdiff_t offset, element_bytes;
  int version;
  signed char rank, type;
  short attribute;
  ptrdiff_t span; /* the unit of its strides, in bytes */
  struct {
    ptrdiff_t stride, lower, upper;
  } dim[15]; /* a caller's has only as many as its rank */
};

#endif
