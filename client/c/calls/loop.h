/* The state of a save or a load by value, for this directory alone. */
#ifndef KEDGE_LOOP_H
#define KEDGE_LOOP_H

#include "private.h"

/* Which run of the routine is under way. */
enum turn { NO_TURN, LISTING, COPYING, LOADING, REMEMBERING, RECALLING };

struct fields {
  enum turn turn;
  uint64_t pass;         /* counts the runs, from 1 */
  size_t next;           /* the index of the item that is likely to be named next */
  size_t count, copied;  /* of the items that are fields */
  uint64_t bytes_before; /* of all regions, when the save began */
  int64_t loaded_id;     /* the checkpoint of the latest load, if that succeeded */
  int failure;           /* the first in this save or load */
  bool cancelled;        /* the program may have left this set-up's body */
  char error[KEDGE_ERROR_BYTES];
  char stray[MAX_NAME + 1]; /* a field that was named outside any loop */
  struct items arrays;      /* the global ones of which this load's shard has blocks under other names */
  struct items torn;        /* the fields that loads have written since the last that succeeded */
  struct items dropped;     /* the names given to kedge_drop in this load */
  struct attempt attempt;
  struct fetched fetched;
};

#endif
