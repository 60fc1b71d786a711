/* Kedge's collective calls. They are inline, so that libkedge links no MPI and
 * one build of it serves every MPI library. */
#ifndef KEDGE_MPI_H
#define KEDGE_MPI_H

#include <mpi.h>
#include <stdio.h>
#include <string.h>

#include "kedge.h"

/* Opens a handle on every rank of comm, as one run. If it fails on one rank it
 * fails on all, with the error of the lowest rank that failed. job may be NULL. */
static inline int kedge_open_mpi(kedge_t **k, const char *job, MPI_Comm comm) {
  char run[KEDGE_RUN_BYTES], message[KEDGE_ERROR_BYTES];
  kedge_options_t options;
  int code, mine, first;

  memset(&options, 0, sizeof options);
  MPI_Comm_rank(comm, &options.rank);
  MPI_Comm_size(comm, &options.size);
  kedge_new_run(run);
  MPI_Bcast(run, (int)sizeof run, MPI_CHAR, 0, comm);
  options.job = job;
  options.run = run;
  code = kedge_open(k, &options);

  mine = code == KEDGE_OK ? options.size : options.rank;
  MPI_Allreduce(&mine, &first, 1, MPI_INT, MPI_MIN, comm);
  if (first == options.size) return KEDGE_OK;
  snprintf(message, sizeof message, "rank %d: %.990s", first, kedge_error(k ? *k : NULL));
  MPI_Bcast(&code, 1, MPI_INT, first, comm);
  MPI_Bcast(message, (int)sizeof message, MPI_CHAR, first, comm);
  return kedge_abandon(k ? *k : NULL, code, message);
}

/* kedge_advise, with rank 0's answer on every rank of comm. */
static inline int kedge_advise_mpi(kedge_t *k, unsigned *advice, MPI_Comm comm) {
  unsigned agreed = 0;
  int code = kedge_advise(k, advice ? &agreed : NULL);
  MPI_Bcast(&agreed, 1, MPI_UNSIGNED, 0, comm);
  if (advice) *advice = agreed;
  return code;
}

#endif
