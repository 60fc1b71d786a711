/* SCR's C interface, served by Kedge. Link with -lscr. docs/reference/veloc-scr.md says what differs.
 *
 * Every call but SCR_Route_file and SCR_Get_version is collective on MPI_COMM_WORLD. A call that
 * fails returns something other than SCR_SUCCESS, and prints the cause on stderr. None aborts. */
#ifndef KEDGE_SCR_H
#define KEDGE_SCR_H

/* The release of SCR whose interface this is. */
#define SCR_MAJOR_VERSION "3"
#define SCR_MINOR_VERSION "1"
#define SCR_PATCH_VERSION "0"
#define SCR_VERSION "v" SCR_MAJOR_VERSION "." SCR_MINOR_VERSION "." SCR_PATCH_VERSION

#define SCR_SUCCESS 0

/* The capacity of every buffer that receives a name or a path. */
#define SCR_MAX_FILENAME 1024

#define SCR_FLAG_NONE 0
#define SCR_FLAG_CHECKPOINT 1 /* a restart can use the dataset */
#define SCR_FLAG_OUTPUT 2     /* its files must end up at the paths that the program named */

#ifdef __cplusplus
extern "C" {
#endif

/* "KEY=VALUE" sets and "KEY=" unsets, before SCR_Init. "KEY" returns the value, for the caller to free, or NULL. */
const char *SCR_Config(const char *line);
const char *SCR_Configf(const char *format, ...);
int SCR_Init(void);
/* Waits until the last checkpoint is durable. */
int SCR_Finalize(void);

/* The path to open in place of name, which must then be written. Outside a start and its complete, that is name itself. */
int SCR_Route_file(const char *name, char *path);

/* name may be NULL, here and in the restart calls. */
int SCR_Start_output(const char *name, int flags);
/* Succeeds if valid is nonzero on every rank, a checkpoint is saved, and output is synced at its path. */
int SCR_Complete_output(int valid);
int SCR_Start_checkpoint(void);
int SCR_Complete_checkpoint(int valid);

int SCR_Have_restart(int *flag, char *name);
int SCR_Start_restart(char *name);
/* After a failure, SCR_Have_restart offers the checkpoint before, unless that is behind the newest durable one. */
int SCR_Complete_restart(int valid);

int SCR_Need_checkpoint(int *flag);
int SCR_Should_exit(int *flag);

/* Rolls the job back to this checkpoint, and puts its files at their own paths. */
int SCR_Current(const char *name);
/* Forget a dataset. SCR_Delete also removes the files that this run wrote at their own paths. */
int SCR_Drop(const char *name);
int SCR_Delete(const char *name);

char *SCR_Get_version(void);

#ifdef __cplusplus
}
#endif
#endif
