/* Saves and loads the states of states.h. STYLE is whole, deferred, steps or fields. -DRELEASE=1 to 4 builds it for 0.1 to 0.4. */
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "states.h"

static kedge_t *k;

#define MUST(call) ((call) ? printf("%s: %s\n", #call, kedge_error(k)), exit(1) : (void)0)
#define EACH(i) for (int i = 0; item_at(i); i++)

static int is(const char *style) { return !strcmp(getenv("STYLE"), style); }

static const char *name_of(int i) {
  static char name[32];
  return sprintf(name, "item%ld", item_at(i)->id), name;
}

static void offer(int i) {
  const struct item *it = item_at(i);
  if (it->is_file) return;
#if RELEASE == 1
  MUST(kedge_protect(k, name_of(i), it->at, it->strides[1] * it->shape[1]));
#else
  const char *type = it->width == 8 ? "f8" : it->width == 4 ? "f4" : "i1";
  kedge_block_t block = {.global_shape = it->global, .offset = it->offset};
#ifndef RELEASE
  kedge_field_t field = {name_of(i), it->at, type, 2, it->shape, it->strides, KEDGE_ORDER_F, it->is_block ? &block : NULL, 0, NULL};
  if (is("fields")) return MUST(kedge_fields(k, &field, 1));
#endif
  if (it->is_block) MUST(kedge_protect_block(k, name_of(i), it->at, type, 2, it->shape, KEDGE_ORDER_F, &block));
  else MUST(kedge_protect_array(k, name_of(i), it->at, type, 2, it->shape, KEDGE_ORDER_F));
#endif
}

static void pass_files(int (*find)(kedge_t *, const char *, char *, size_t)) {
  char path[4096];
  EACH(i) if (item_at(i)->is_file) MUST(find(k, name_of(i), path, sizeof path)), pass_file(i, path);
}

static int save(int64_t step) {
#ifndef RELEASE
  int result;
  while (is("fields")) {
    if (!kedge_saving(k, step, KEDGE_REQUIRED, &result)) return result;
    EACH(i) offer(i);
  }
#endif
  EACH(i) offer(i);
  return kedge_checkpoint(k, step, KEDGE_REQUIRED | (is("deferred") ? KEDGE_DEFERRED : 0));
}

static int load(kedge_info_t *from) {
#ifndef RELEASE
  int result;
  while (is("fields")) {
    if (!kedge_loading(k, from, &result)) return result;
    EACH(i) offer(i);
  }
#endif
  EACH(i) if (!item_at(i)->is_file) offer(i), MUST(kedge_unprotect(k, name_of(i)));
  EACH(i) {
    offer(i);
    if (is("steps") && (i == 0 || i == 3)) MUST(kedge_restore(k, from));
  }
  return kedge_restore(k, from);
}

int main(void) {
  int64_t step = next_action(is("fields"));
  for (MUST(kedge_open(&k, NULL)); step; step = next_action(is("fields"))) {
    kedge_info_t from;
    if (step < 0) {
      MUST(load(&from)), MUST(from.step != -step);
      pass_files(kedge_read_path);
      continue;
    }
    pass_files(kedge_write_path);
    MUST(save(step));
    EACH(i) {
      if (is("deferred") && !item_at(i)->is_file) MUST(kedge_before_write(k, name_of(i)));
      spoil(i);
    }
    if (level_to_await()) MUST(kedge_wait(k, level_to_await(), -1, NULL));
  }
  MUST(kedge_close(k));
}
