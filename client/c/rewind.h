/* The one rule by which Kedge changes a user's output. The core and `kedge run --watch` both use it. */
#ifndef KEDGE_REWIND_H
#define KEDGE_REWIND_H

#include "kedge.h"

enum { NO_OUTPUT = -1, WHOLE_OUTPUT = -2 };

/* What a file held at a checkpoint. It is stored: see docs/bundle-format.md. */
struct mark {
  int64_t bytes;  /* NO_OUTPUT if there was no file */
  uint64_t sum;   /* of the first and last of them; 0 if only the length is known */
  uint64_t inode; /* which tells a file that Kedge moved aside from a later one with the same bytes */
};

#pragma GCC visibility push(hidden)
/* Marks a file's first bytes, or all with WHOLE_OUTPUT. KEDGE_EINVAL says that it can never be
 * cut; the mark of a NetCDF or HDF5 file is good even so. text says why it failed. */
int kdg_mark_output(const char *path, int64_t bytes, struct mark *mark, char text[KEDGE_ERROR_BYTES]);
/* Brings a file back to its mark, or leaves it as it is and fails. text says why, or what was done. */
int kdg_rewind_output(const char *path, struct mark mark, char text[KEDGE_ERROR_BYTES]);
#pragma GCC visibility pop

#endif
