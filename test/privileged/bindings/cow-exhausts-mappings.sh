#!/bin/bash
# A model with 9,700 patches in one arena, with work space between them, asks for copy-on-write. Its libraries have left it 20,000 of the kernel's mappings.
# Wrong: each patch's guard splits the arena's mapping twice, until hardly any are left, and the model's next allocation fails.
# Right (promise 10): the model can still map memory, and the checkpoint comes back whole. With CONTROL=1 the call copies.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >patches.c <<'END'
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
enum { PATCHES = 9700, PATCH = 36 * 4096, STATE = 33 * 4096 };
static char *map(size_t bytes, int rights) { return mmap(NULL, bytes, rights, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); }
static int take_mappings(int count) {
  while (count--)
    if (map(4096, count % 2 ? PROT_READ : PROT_NONE) == MAP_FAILED) return 0;
  return 1;
}
int main(int argc, char **argv) {
  kedge_t *k;
  char name[16], *arena = map((PATCHES + 1ul) * PATCH, PROT_READ | PROT_WRITE) + 64;
  if (kedge_open(&k, NULL)) return 2;
  for (size_t i = 0; i < PATCHES; i++) {
    sprintf(name, "p%zu", i);
    if (kedge_protect(k, name, arena + i * PATCH, STATE)) return 2;
  }
  if (argc == 1) {
    if (kedge_restore(k, NULL)) return 1;
    for (size_t i = 0; i < PATCHES; i++)
      if (arena[i * PATCH + 9000] != 1) return 1;
    return kedge_close(k);
  }
  if (!take_mappings(atoi(argv[1]))) return 2;
  for (size_t i = 0; i < PATCHES; i++) arena[i * PATCH + 9000] = 1;
  if (kedge_checkpoint(k, 1, KEDGE_REQUIRED)) return puts(kedge_error(k)), 1;
  if (!take_mappings(1000)) return puts("the model cannot map memory"), 1;
  for (size_t i = 0; i < PATCHES; i++) arena[i * PATCH + 9000] = 2;
  return kedge_wait(k, KEDGE_SAVED, 110, NULL) ? puts(kedge_error(k)), 1 : kedge_close(k);
}
END
build ./patches.c
cluster up --nodes 2 --racks 2
export KEDGE_SNAPSHOT=cow; control && KEDGE_SNAPSHOT=copy
on ./model $(($(</proc/sys/vm/max_map_count) - 20000)) >log 2>&1 || wrong "status $?: $(cat log)"
on ./model >log 2>&1 || wrong "the patches did not come back: $(cat log)"
right "the model went on"
