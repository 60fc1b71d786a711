/* An SCR dataset, and how it lies in a Kedge checkpoint.
 *
 * A file's key is "prefix/" and its path below SCR_PREFIX, so that the directory can move between
 * runs, or "root/" and its absolute path. The region "scr1" is a row of strings that each end in a
 * zero byte: "held" or "in-place", the dataset's name, and this rank's keys. The checkpoint has
 * the files of a held dataset, under their keys. Those of the other kind are only at their own paths. */
#ifndef SCR_DATASET_H
#define SCR_DATASET_H

#include "dropin.h"
#include "scr.h"

#pragma GCC visibility push(hidden)

enum { SCR_FAILURE = 1, KEY_BYTES = SCR_MAX_FILENAME + 8 };

/* With its number, the name of a dataset that the program did not name. */
#define UNNAMED "scr.dataset."

struct dataset {
  char name[SCR_MAX_FILENAME];
  bool held;     /* Kedge has the files, or will */
  bool in_place; /* the program opens them at their own paths */
  char *keys;    /* an argz vector */
  size_t key_bytes;
};

#define FOR_EACH_KEY(key, dataset) for (const char *key = NULL; (key = argz_next((dataset)->keys, (dataset)->key_bytes, key));)

/* paths.c */

bool set_prefix(const char *dir);
const char *prefix(void);
bool key_of(const char *name, char key[KEY_BYTES]);
bool own_path(const char *key, char path[SCR_MAX_FILENAME]);

/* dataset.c */

void dataset_clear(struct dataset *d);
bool dataset_route_write(struct dataset *d, const char *name, char path[SCR_MAX_FILENAME]);
bool dataset_route_read(const struct dataset *d, const char *name, char path[SCR_MAX_FILENAME]);
/* Collective: whether two ranks have routed one file. */
bool dataset_is_shared(const struct dataset *d);
/* Syncs the files that were written in place. */
bool dataset_sync(const struct dataset *d);
bool dataset_unlink(const struct dataset *d);
bool dataset_commit(const struct dataset *d, int64_t step, bool wait);
/* Probes, and fails if the checkpoint is not a dataset. */
int dataset_probe(kedge_info_t *info, size_t *record_bytes);
/* Collective: restores the newest checkpoint. Returns KEDGE_OK, KEDGE_NONE or an error. */
int dataset_restore(struct dataset *d);
/* Collective: copies the files of the restored dataset to their own paths. */
bool dataset_publish(struct dataset *d);

/* advice.c */

bool advice_open(void);
void advice_note_checkpoint(double seconds);
bool advice_was_stop(void);

#pragma GCC visibility pop
#endif
