#include "declared.h"

#include <search.h>
#include <stdlib.h>
#include <string.h>

static void *tree;
static size_t count;

static int by_set(const void *set, const void *region) { return strcmp(set, ((const struct declared *)region)->set); }

static int by_set_and_id(const void *a, const void *b) {
  const struct declared *x = a, *y = b;
  int order = strcmp(x->set, y->set);
  return order ? order : (x->id > y->id) - (x->id < y->id);
}

static struct declared *region_at(const void *node) { return node ? *(struct declared *const *)node : NULL; }

bool declared_add(struct declared region) {
  struct declared *kept = malloc(sizeof region + strlen(region.set) + 1);
  if (!kept) return dropin_no_memory();
  *kept = region;
  kept->set = strcpy((char *)(kept + 1), region.set);
  if (!tsearch(kept, &tree, by_set_and_id)) return free(kept), dropin_no_memory();
  count++;
  return true;
}

struct declared *declared_find(const char *set, int id) {
  return region_at(tfind(&(struct declared){.set = set, .id = id}, &tree, by_set_and_id));
}

struct declared *declared_any(const char *set) { return region_at(tfind(set, &tree, by_set)); }

bool declared_remove(struct declared *region) {
  if (!region) return false;
  tdelete(region, &tree, by_set_and_id);
  free(region);
  count--;
  return true;
}

void declared_clear(void) {
  while (tree) declared_remove(region_at(tree));
}

size_t declared_count(void) { return count; }

/* twalk passes no argument on. */
static struct {
  bool (*visit)(const struct declared *, void *);
  void *argument;
  bool ok;
} walk;

static void visit_node(const void *node, VISIT when, int depth) {
  (void)depth;
  if (walk.ok && (when == postorder || when == leaf)) walk.ok = walk.visit(region_at(node), walk.argument);
}

bool declared_each(bool (*visit)(const struct declared *, void *), void *argument) {
  walk.visit = visit, walk.argument = argument, walk.ok = true;
  twalk(tree, visit_node);
  return walk.ok;
}
