/* What a checkpoint is to hold, which is regions, fields and files, and what the probed one does hold. */
#ifndef KEDGE_REGIONS_H
#define KEDGE_REGIONS_H

#include "../snapshot/snapshot.h"

struct saved {
  struct view view;   /* its entries; table is NULL if none has been probed */
  struct items items; /* the same, in the same order, by name */
  struct items arrays; /* the whole job's, unless the checkpoint is bound to its layout */
  kedge_info_t info;
  uint64_t ranks; /* if they are not this run's number, and the entries are the global arrays; else 0 */
};

#pragma GCC visibility push(hidden)

/* regions.c */
int kdg_unprotect(kedge_t *k, const char *name);
int kdg_protect(kedge_t *k, const char *name, uint64_t address, uint64_t bytes, const char *description);
int kdg_refuse(kedge_t *k, const char *name, int code);
int kdg_check_regions(kedge_t *k, bool writing);
void kdg_forget_refusal(kedge_t *k, const char *name);
const struct items *kdg_regions(const kedge_t *k);
struct item *kdg_add_field(kedge_t *k, const char *name);
void kdg_remove_field(kedge_t *k, const struct item *field);
struct regions *kdg_new_regions(void);
void kdg_free_regions(struct regions *r);

/* lifetime.c */
bool kdg_is_on_own_stack(uint64_t address);
int kdg_check_frames(kedge_t *k, const void *call);
int kdg_check_heap(kedge_t *k, bool pausing);

/* array.c */
struct value {
  int bytes;
  const char *text;
};
struct value kdg_value(const char *description, const char *key); /* key ends in "="; description may be NULL */
bool kdg_differ(const struct item *a, const struct item *b, const char *key);
void kdg_sum_same(kedge_t *k);
int kdg_check_meaning(kedge_t *k, const struct item *region, const struct item *saved);
const char *kdg_describe(struct description *d, const kedge_field_t *array); /* why it is no array, or NULL */
void kdg_spell_sum(char digits[SUM_DIGITS], uint64_t sum);

/* saved.c */
const struct saved *kdg_saved(const kedge_t *k);
int kdg_read_saved(kedge_t *k, const struct message *reply, int fd);
int kdg_read_saved_arrays(kedge_t *k, int fd);
int kdg_read_items(kedge_t *k, int fd, struct items *items);
const struct item *kdg_find_saved(const kedge_t *k, const char *name);
void kdg_unmap_saved(kedge_t *k); /* keeps the items */
void kdg_forget_saved(kedge_t *k);
bool kdg_is_saved_file(const kedge_t *k, const struct item *saved);
uint64_t kdg_hash_of_sizes(const kedge_t *k);
int kdg_match_regions(kedge_t *k);

/* filled.c. An unfilled region stops every checkpoint, until it is filled or waived. */
int kdg_note_unfilled(kedge_t *k, bool anew);
int kdg_list_loaded(kedge_t *k, int *fd);
int kdg_note_filled(kedge_t *k, const struct message *reply, int fd);
void kdg_note_uncovered(kedge_t *k);
int kdg_check_filled(kedge_t *k, bool by_value, bool has_saved);
const char *kdg_late_block(const kedge_t *k);
int64_t kdg_restored_id(const kedge_t *k);
bool kdg_is_unfilled(const kedge_t *k, const char *name);
void kdg_unfill(kedge_t *k, const char *name);
bool kdg_waive(kedge_t *k, const char *name);
void kdg_waive_all(kedge_t *k);

/* layout.c */
bool kdg_is_described(const struct item *region);
void kdg_array_name(const struct item *region, char name[MAX_NAME + 1]);
bool kdg_must_reshard(const kedge_t *k);
bool kdg_must_reshard_field(const kedge_t *k, const struct item *field);
int kdg_list_arrays(kedge_t *k, int *fd);

/* files.c */
int kdg_list_files(kedge_t *k, int64_t step, bool required, struct items *files);
int kdg_take_files(kedge_t *k, const struct items *files);
void kdg_leave_files(kedge_t *k, int64_t step, bool sound); /* sound: the call did not fail for their sake */
void kdg_spend_files(kedge_t *k, int64_t step);
void kdg_drop_files(kedge_t *k);
bool kdg_forget_path(kedge_t *k, const char *name);
int kdg_restore_files(kedge_t *k, struct mapping *buffer);
void kdg_retire_files(kedge_t *k, int64_t step);
int kdg_drop_second_files(kedge_t *k, int code);
void kdg_drop_restored_files(kedge_t *k);
int kdg_files_fd(const kedge_t *k); /* of the next checkpoint's directory, or -1 */
void kdg_disown_files(kedge_t *k);  /* another will close that */
void kdg_close_folders(kedge_t *k);
struct files *kdg_new_files(void);
void kdg_free_files(struct files *f);

#pragma GCC visibility pop
#endif
