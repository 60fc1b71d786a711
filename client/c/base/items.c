/* Lists of named things, each found in constant time. */
#include "base.h"

/* A link is 1 + an index, or 0 at the end of a chain. */
static uint32_t *bucket(const struct items *items, uint64_t hash) { return &items->buckets[(hash ^ hash >> 32) % items->capacity]; }

static void chain(struct items *items, struct item *item) {
  uint32_t *first = bucket(items, item->hash);
  item->next = *first;
  *first = (uint32_t)(item - items->at) + 1;
}

static void unchain(struct items *items, const struct item *item) {
  uint32_t *at = bucket(items, item->hash);
  while (&items->at[*at - 1] != item) at = &items->at[*at - 1].next;
  *at = item->next;
}

struct item *kdg_find(const struct items *items, const char *name) {
  if (!name || !items->count) return NULL;
  uint64_t hash = kdg_hash(0, name);
  for (uint32_t at = *bucket(items, hash); at; at = items->at[at - 1].next)
    if (items->at[at - 1].hash == hash && !strcmp(items->at[at - 1].name, name)) return &items->at[at - 1];
  return NULL;
}

static bool grow(struct items *items) {
  size_t capacity = items->capacity * 2 + 16;
  uint32_t *buckets = calloc(capacity, sizeof *buckets);
  struct item *grown = buckets ? realloc(items->at, capacity * sizeof *grown) : NULL;
  if (!grown) return free(buckets), false;
  free(items->buckets);
  items->at = grown, items->buckets = buckets, items->capacity = capacity;
  for (size_t i = 0; i < items->count; i++) chain(items, &items->at[i]);
  return true;
}

/* Returns the item of that name, new if need be, or NULL if memory ran out. */
struct item *kdg_add(struct items *items, const char *name) {
  struct item *item = kdg_find(items, name);
  if (item) return item;
  if (items->count == items->capacity && !grow(items)) return NULL;
  item = &items->at[items->count];
  *item = (struct item){.name = strdup(name), .hash = kdg_hash(0, name)};
  if (!item->name) return NULL;
  chain(items, item);
  items->count++;
  return item;
}

/* Returns whether the name was there. The last item takes its place. */
bool kdg_remove(struct items *items, const char *name) {
  struct item *item = kdg_find(items, name);
  if (!item) return false;
  struct item *last = &items->at[--items->count];
  unchain(items, item);
  free(item->name);
  free(item->text);
  if (item == last) return true;
  unchain(items, last);
  *item = *last;
  chain(items, item);
  return true;
}

void kdg_free_items(struct items *items) {
  for (size_t i = 0; i < items->count; i++) free(items->at[i].name), free(items->at[i].text);
  free(items->at);
  free(items->buckets);
  *items = (struct items){0};
}

/* Adds a name to a list for a message. The list keeps the names that fit, and counts the others. */
void kdg_list(struct list *list, const char *name) {
  size_t used = list->count++ ? list->used : 0, room = sizeof list->text - sizeof " and 4294967295 more" - used;
  int bytes = list->left_out ? INT_MAX : snprintf(list->text + used, room, "%s\"%.255s\"", used ? ", " : "", name);
  if ((size_t)bytes < room) list->used = used + (size_t)bytes;
  else sprintf(list->text + used, " and %u more", ++list->left_out);
}
