/* The files by which a launch tells the ranks of earlier ones that it has taken the job's outputs over. Include internal.h first. */
#ifndef KEDGE_CLAIM_H
#define KEDGE_CLAIM_H

/* How long a rank may run after a look that found no later claim. As fenceLease in internal/launch. */
#define LEASE (5 * SECOND)
/* Covers clocks that run at different rates, and a write that had just begun. */
#define MARGIN (SECOND / 4)

/* The files that may have the claim to an output. Any of the paths may be empty. */
struct place {
  char top[PATH_MAX];    /* in the highest directory above the output that the user can write, short of a common one */
  char common[PATH_MAX]; /* in a directory such as /tmp, for as long as the user's own in it is yet to be made */
  char lowest[PATH_MAX]; /* the directories from here to the top have the claim too, even if that has no room for it */
};

struct sighting {
  int64_t launch;   /* the latest that has a claim there, or 0 */
  uint64_t changed; /* differs once a file has been made or deleted in those directories; 0 if that is not known */
};

#pragma GCC visibility push(hidden)
/* The number that `kedge run` gave this launch, or 0 if it needs no fence. */
int64_t kdg_launch_number(void);
/* The number of the last launch that may have left ranks behind, or 0. */
int64_t kdg_strayed_launch(void);
/* A clock that also runs while the machine sleeps. */
int64_t kdg_uptime(void);

/* These return false with errno set. An output's path is absolute. */
bool kdg_find_place(const char *output, struct place *place);
/* It makes only bare system calls. */
bool kdg_look_at_place(const struct place *place, struct sighting *seen);
/* Unless a launch since that one has done so, claims the output's place, and adds the files that it wrote to `unconfirmed`.
 * It leaves a claim with a higher number alone, unless that number is `earlier`. */
bool kdg_claim_place(const char *output, int64_t earlier, struct items *unconfirmed);
/* Waits until the leases from before those claims have ended, and notes that in them for this launch's later outputs and programs. */
void kdg_confirm_claims(const struct items *unconfirmed);
#pragma GCC visibility pop

#endif
