/* The one rule by which Kedge changes a user's output. The core and `kedge run --watch` both use it. */
#ifndef KEDGE_REWIND_H
#define KEDGE_REWIND_H

#include <stdbool.h>
#include <sys/stat.h>

#include "kedge.h"

enum { NO_OUTPUT = -1, WHOLE_OUTPUT = -2, SUMMED_BLOCK = 16 << 10 };

/* What a file held at a checkpoint. It is stored: see docs/bundle-format.md. */
struct mark {
  int64_t bytes;  /* NO_OUTPUT if there was no file */
  uint64_t sum;   /* of the first and last of them; 0 if only the length is known */
  uint64_t inode; /* which a copy of the directory changes */
  int64_t summed; /* how many of the first bytes chain covers, in whole blocks */
  uint64_t chain; /* each block's sum, seeded with that of the block before */
  int64_t held;   /* 1 if the rank itself was seen to keep the file open for writing */
  int64_t events; /* the length of its list of cuts, which tells a file that Kedge moved aside from a later one with the same bytes */
};

#pragma GCC visibility push(hidden)
/* Marks a file's first bytes, or all with WHOLE_OUTPUT. KEDGE_EINVAL says that it can never be
 * cut; the mark of a NetCDF or HDF5 file is good even so. text says why it failed. */
int kdg_mark_output(const char *path, int64_t bytes, struct mark *mark, char text[KEDGE_ERROR_BYTES]);
/* Brings a file back to its mark, or leaves it as it is and fails. text says why, or what was done. */
int kdg_rewind_output(const char *path, struct mark mark, char text[KEDGE_ERROR_BYTES]);
/* Fails as that would for a file that does not fit its mark, and changes nothing. */
int kdg_try_rewind(const char *path, struct mark mark, char text[KEDGE_ERROR_BYTES]);
/* Puts a copy in the file's place, so that a process that still has it open can no longer add to it.
 * That happens once for each launch's number. */
int kdg_renew_output(const char *path, int64_t launch, char text[KEDGE_ERROR_BYTES]);

/* The steps of kdg_mark_output. A missing file gives an fd of -1, and no error. */
int kdg_open_output(const char *path, int *fd, struct stat *info, char text[KEDGE_ERROR_BYTES]);
int kdg_mark_file(const char *path, int fd, int64_t bytes, struct mark *mark, char text[KEDGE_ERROR_BYTES]);
/* Adds up to `most` more of the marked bytes to the chain, and returns how many. */
int64_t kdg_sum_further(int fd, struct mark *mark, int64_t most);
/* Syncs the directory that has the file, or the file that a link leads to. */
bool kdg_sync_name(const char *path);
#pragma GCC visibility pop

#endif
