/* What the program has protected, by set and id. */
#ifndef VELOC_DECLARED_H
#define VELOC_DECLARED_H

#include "dropin.h"

#pragma GCC visibility push(hidden)

struct declared {
  const char *set; /* empty for the default set */
  int id;
  void *ptr;
  size_t bytes;
};

/* The set must not have this id yet. */
bool declared_add(struct declared region);
/* These two give NULL if there is none. */
struct declared *declared_find(const char *set, int id);
struct declared *declared_any(const char *set);
/* Returns false for NULL. */
bool declared_remove(struct declared *region);
void declared_clear(void);
size_t declared_count(void);
/* Visits all in order, until a visit fails. */
bool declared_each(bool (*visit)(const struct declared *, void *), void *argument);

#pragma GCC visibility pop
#endif
