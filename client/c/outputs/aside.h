/* What `kedge run` does with a library job's outputs while no rank runs. Each name is absolute, and text says why a call failed. */
#ifndef KEDGE_ASIDE_H
#define KEDGE_ASIDE_H

#include <stdbool.h>

#include "../kedge.h"

#pragma GCC visibility push(hidden)
/* The latest of struct claims, or 0 if the name leads to no directory. *foreign says that all its stamps are another store's. */
uint64_t kdg_output_epoch(const char *name, uint64_t store, bool *foreign);
/* Frees the name, so that a program which empties that file as it starts cannot empty the saved rows. */
int kdg_set_aside(const char *name, char text[KEDGE_ERROR_BYTES]);
/* The same for a file of --output, which the program is known to open. If the job has been saved, the name gets a copy of the rows: see seed.c.
 * again says that the launch will restore what the last one did. */
int kdg_begin_given(const char *name, bool resumed, bool again, bool *seeded, char text[KEDGE_ERROR_BYTES]);
bool kdg_has_unused_seed(const char *name);
/* For such a file, once the run has exited with 0. KEDGE_EUNSAFE says that the job must be launched again: see trial.c. */
int kdg_judge_given(const char *name, char text[KEDGE_ERROR_BYTES]);
/* Undoes either, if no run has. If the output is this run's, its file is renamed into place. */
int kdg_put_in_place(const char *name, const char *run, char text[KEDGE_ERROR_BYTES]);
/* Undoes it while the job runs, and so only if the name is still free. It gives KEDGE_NONE if nothing is aside. */
int kdg_put_back_unused(const char *name, char text[KEDGE_ERROR_BYTES]);
/* The same for a rank, and an output that its checkpoint has finished. */
int kdg_put_back_finished(const char *name, const char *run, char text[KEDGE_ERROR_BYTES]);
/* Empties an output that is aside, if the run has not named it, and it was begun after the checkpoint that the run has restored. */
int kdg_cut_abandoned(const char *name, const char *run, uint64_t restored, char text[KEDGE_ERROR_BYTES]);
/* See client/aside.go. The entry in the directory is the hash of the name. */
void kdg_shelter(const char *name, const char *directory);
int kdg_unshelter(const char *name, const char *directory, char text[KEDGE_ERROR_BYTES]);
/* For a finished output that no checkpoint has. */
int kdg_delete_spare(const char *name, char text[KEDGE_ERROR_BYTES]);
/* Whether a file exists, and belongs to another user. */
bool kdg_is_strangers(const char *path);
#pragma GCC visibility pop

#endif
