/* A memo: the fields that one rank has had Kedge remember of one set-up. It is never stored, so its layout may change freely.
 *
 * It is a list of records, each a header, a name, a description and the field's bytes. The first has no name, and its
 * bytes say what the memo was made for. Any other with no name has the path and the mark of a file of code.
 * A memo_end follows the last. */
#ifndef KEDGE_MEMO_H
#define KEDGE_MEMO_H

#include "../session/session.h"

/* The stamps of KEDGE_MEMO, which are 0 without it. */
struct stamps {
  uint64_t launch, floor;
};

/* A memo that is being written. Once it is given up, its fields are only listed. */
struct draft {
  int fd; /* -1 until there is room */
  bool given_up;
  uint64_t bytes, room; /* written, and granted by the agent */
  size_t waiting;       /* in the buffer */
  char *buffer;
  struct lanes sum;
  uint64_t unloads; /* of libraries, before it began */
};

/* A memo that has been verified. */
struct recalled {
  const char *base;
  uint64_t bytes;
};

/* What was loaded when the first set-up began. */
struct code {
  bool known;
  uint64_t sum;
  struct items summed; /* by path */
  struct timespec since;
};

struct file_mark {
  int64_t bytes, mtime_ns;
};

struct memos {
  struct code code;
  struct stamps stamps;
  uint32_t begun;    /* set-ups */
  bool computed;     /* one of them was */
  bool barred;       /* the last that was could not be remembered, whatever the room */
  uint64_t maker;    /* the launch that computed the last of them */
  uint64_t key;      /* the hash of that of the one that is under way */
  struct items list; /* and its fields */
  struct turns {
    uint64_t calls;    /* of checkpoints, before the last set-up */
    uint32_t in_a_row; /* set-ups with its key, and no checkpoint between */
    uint64_t begun_at; /* the place of the call that began the last of those */
    uint64_t cut_at;   /* and the first one that a call in another place ended, or 0 */
  } turns;
  struct draft draft;
  struct recalled recalled;
  char note[KEDGE_ERROR_BYTES]; /* why it is not remembered, or else why it was not recalled */
};

struct record {
  uint64_t name_bytes, text_bytes, bytes; /* each text has its NUL */
};

struct memo_end {
  uint64_t maker; /* its launch */
  uint64_t sum;   /* of the records and the maker */
};

#pragma GCC visibility push(hidden)

/* purpose.c */
struct stamps kdg_read_stamps(void);
/* Returns all that a memo must have been made for, for the caller to free, or NULL. */
char *kdg_purpose(kedge_t *k, const char *key, const char *state, const char **why_not);

/* code.c */
void kdg_sum_code(kedge_t *k);
uint64_t kdg_count_unloads(void);
void kdg_list_later_code(kedge_t *k); /* in the draft */
bool kdg_mark_code(const char *path, struct file_mark *mark);

/* draft.c. A failure gives the memo up, and leaves a note. */
void kdg_begin_draft(kedge_t *k, const char *purpose);
void kdg_draft_field(kedge_t *k, const char *name, const char *text, const struct strided *memory);
void kdg_end_draft(kedge_t *k, bool keep);
void kdg_give_draft_up(kedge_t *k, const char *why);

/* recall.c */
int kdg_recall(kedge_t *k, const char *purpose); /* KEDGE_OK on all ranks, or KEDGE_NONE on all, or an error */
void kdg_end_recall(kedge_t *k);
void kdg_forget_memos(kedge_t *k);

#pragma GCC visibility pop
#endif
