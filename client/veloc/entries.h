/* How VeloC's names, versions and regions lie in a Kedge checkpoint. A rank's entries are
 *
 *   NAME:ID                   a region
 *   NAME:file                 the routed file; the program may put others below or beside it
 *   NAME:file-wrote:HASH      empty: one beside it has a name of the program's choice, with this hash
 *   NAME:veloc1@VERSION/RANK/TOKEN/FIRST
 *                             so that a probe finds the version without a restore. The token tells it from a checkpoint
 *                             of that version in another run, and FIRST is the name's lowest version. It holds, in the form of
 *                             a label, how far the run had come with the other names. Release 0.3.0 wrote one byte, and ended at RANK.
 *                             A version that was inherited from `persistent` has the token 0, and holds nothing
 *   :adopted:NAME, :declined:NAME
 *                             empty, and only on rank 0 of an MPI program: see adopted.h
 *
 * A restart gets one checkpoint, so each one also carries the latest version of every other name.
 * The agents read which from the markers, and people from its label: "ice (with ocean 40, log 3)". */
#ifndef VELOC_ENTRIES_H
#define VELOC_ENTRIES_H

#include "dropin.h"

#pragma GCC visibility push(hidden)

enum { NAME_BYTES = 128, ENTRY_BYTES = NAME_BYTES + 64 };

struct entry {
  char name[ENTRY_BYTES];
  void *ptr;
  size_t bytes;
  int id; /* of a region; or the last version of a checkpoint's name */
};

struct entries {
  struct entry *at;
  size_t count;
};

bool entries_add(struct entries *list, struct entry entry);
struct entry *entries_find(const struct entries *list, const char *name);
/* Sets the id of a name, which it adds if need be. */
bool entries_note(struct entries *list, const char *name, int id);
void entries_clear(struct entries *list);
struct entry region_entry(const char *name, int id, void *ptr, size_t bytes);
struct entry file_entry(const char *name);

/* Sets list to entries like those of model, in memory that the library owns and does not clear. */
bool copies_reserve(struct entries *list, const struct entries *model);
void copies_free(struct entries *list);

/* Makes list, and nothing else, the regions that Kedge protects. Returns a KEDGE_ code. */
int entries_protect(const struct entries *list);
/* Restores those, and leaves the rest out on purpose: saved_carry_others keeps the other names. */
int entries_restore(int (*restore)(void));
/* Whether an entry is one of those above, and not the mark of an output of `kedge run`. */
bool is_own_entry(const char *entry);
/* VeloC allows regions to overlap, and Kedge does not. This sorts the list by address. */
bool entries_overlap(struct entries *list);

/* Finds out what the job has saved, and fails if a process with this id cannot use it. */
bool saved_open(unsigned id);
void saved_close(void);
/* Whether saved_open found no checkpoint. */
bool saved_is_empty(void);
/* Probes. Returns KEDGE_OK with the version of name and, unless it is NULL, its regions; KEDGE_NONE; or an error. */
int saved_find(const char *name, int *version, struct entries *regions);
/* Of the name that saved_find last found, or 0. */
uint64_t saved_token(void);
/* Whether that name's version was inherited. */
bool saved_is_inherited(void);
struct entry saved_marker(const char *name, int version, uint64_t token);
/* Adds a copy of a file, whose id is a descriptor, to the next checkpoint. */
bool saved_carry_file(const struct entry *file);
/* Notes what else the program has written in the directory of a routed path, so that it goes with this version. */
bool saved_claim_side_files(const char *name, const char *routed);
/* Goes through the names of the checkpoint that was last found. *at starts at 0, and false is the end. */
bool saved_next_name(size_t *at, char name[NAME_BYTES], int *version, uint64_t *token);
/* A token for the next checkpoint, which is the same on every rank that has MPI. */
uint64_t saved_next_token(void);
/* What all of this job's tokens have in common. */
unsigned saved_job_mark(void);
/* Whether a run of this job made the token, even one that has been rolled back. */
bool saved_is_of_job(uint64_t token);
/* Comes before each checkpoint, on every rank: fetches the other names, if it does not hold them already. A run that starts afresh carries only its own. */
bool saved_carry_others(const char *name, bool afresh);
/* The version that name had when the saved version of other was written, or -1 if it had none or that is not known. */
int saved_version_beside(const char *other, const char *name);
/* The lowest version that name is known to have had, or INT_MAX. */
int saved_first_version(const char *name);
/* behind has the versions that the run has reached of some other names, where Kedge has later ones. */
bool saved_commit(const char *name, int version, uint64_t token, const struct entries *regions, const struct entries *behind,
                  enum capture capture, bool wait);

/* inherited.c */

/* Takes over the copies of a version's regions. routed is the path of its file, or NULL. */
bool inherited_add(const char *name, int version, struct entries *copies, const char *routed);
/* NULL stands for all names. */
void inherited_drop(const char *name);
/* Adds them to the next checkpoint and its list of regions, but for its own name and those that it carries anyway. */
bool inherited_carry(const char *name, const struct entries *carried, struct entries *all);

#pragma GCC visibility pop
#endif
