/* VeloC's C interface, served by Kedge. Link with -lveloc-client. docs/reference/veloc-scr.md says what differs.
 *
 * Unless noted, a call returns VELOC_SUCCESS or VELOC_FAILURE, and prints the cause of a failure
 * on stderr. Every rank takes the same checkpoints, and restarts from the same ones. */
#ifndef KEDGE_VELOC_H
#define KEDGE_VELOC_H

#include <mpi.h>
#include <string.h>

#define VELOC_SUCCESS 0
#define VELOC_FAILURE (-1)

/* The capacity of VELOC_Route_file's result. */
#define VELOC_MAX_NAME 1024

/* Which regions a selective call takes: all, those listed, or those not listed. */
#define VELOC_CKPT_ALL 0
#define VELOC_CKPT_SOME 1
#define VELOC_CKPT_REST 2
#define VELOC_RECOVER_ALL VELOC_CKPT_ALL
#define VELOC_RECOVER_SOME VELOC_CKPT_SOME
#define VELOC_RECOVER_REST VELOC_CKPT_REST

#ifdef __cplusplus
extern "C" {
#endif

/* config is the path of a file, or empty. */
int VELOC_Init(MPI_Comm comm, const char *config);
/* Without MPI. The rank and the rank count come from the launcher; id must be the same at a restart. */
int VELOC_Init_single(unsigned int id, const char *config);
/* Waits until the last checkpoint is saved, and with drain until it is durable. */
int VELOC_Finalize(int drain);

/* A checkpoint takes the regions protected under its name, or if there are none, those of VELOC_Mem_protect. */
int VELOC_Mem_protect(int id, void *ptr, size_t count, size_t element_bytes);
int VELOC_Mem_unprotect(int id);
int VELOC_Mem_clear(void);
int VELOC_Region_protect(int id, void *ptr, size_t count, size_t element_bytes, const char *name);
int VELOC_Region_unprotect(int id, const char *name);
int VELOC_Region_clear(const char *name);

/* Between a begin and its end: where this rank's one file is to be written or read. */
int VELOC_Route_file(const char *original, char *routed);
/* Does nothing: the agents remove old checkpoints. */
int VELOC_Cleanup(const char *name);

/* All of the next three in one call, which saves a copy. */
int VELOC_Checkpoint(const char *name, int version);
int VELOC_Checkpoint_begin(const char *name, int version);
int VELOC_Checkpoint_mem(void);
/* If success is 0 on any rank, the checkpoint is not committed. */
int VELOC_Checkpoint_end(int success);
int VELOC_Checkpoint_selective(int mode, int *ids, int id_count);
/* Succeeds once the latest checkpoint is saved. */
int VELOC_Checkpoint_wait(void);
/* Succeeds if VELOC_Checkpoint_wait would not block. */
int VELOC_Checkpoint_finished(void);

/* The newest kept version of name, up to limit unless that is 0. VELOC_FAILURE if there is none. */
int VELOC_Restart_test(const char *name, int limit);
/* All of the next three in one call, which saves a copy. An older version rolls the job back to it. */
int VELOC_Restart(const char *name, int version);
int VELOC_Restart_begin(const char *name, int version);
int VELOC_Recover_mem(void);
int VELOC_Restart_end(int success);
int VELOC_Recover_selective(int mode, int *ids, int id_count);
/* A saved region's bytes: 0 if there is no such region, VELOC_FAILURE if an int cannot hold them. */
int VELOC_Recover_size(int id);

#ifdef __cplusplus
}
#endif
#endif
