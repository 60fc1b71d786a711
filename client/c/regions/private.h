/* For this directory alone. */
#ifndef KEDGE_REGIONS_PRIVATE_H
#define KEDGE_REGIONS_PRIVATE_H

#include "regions.h"

struct regions {
  struct items list;
  bool disjoint; /* no region has moved since they were found not to overlap */
  size_t next_probed; /* see kdg_check_heap */
  struct items refused; /* names whose latest protect failed */

  struct saved saved;
  struct items loaded;   /* the places in its global arrays that this rank has taken: text is the array, and bytes the saved cells */
  struct items unloaded; /* its global arrays that the run is not known to have taken whole */
  struct items unfilled; /* regions of checkpoint restored_id that no restore has filled; placed if in one of those arrays */
  int64_t restored_id;
  bool resharded; /* that was on another layout, so other ranks may have taken what is unfilled here */
  bool dropped; /* in the latest restore, some rank lacked a block that it saved */
};

#endif
