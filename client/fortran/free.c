/* gfortran may move an allocatable array in any assignment to all of it, and only its call of free shows that.
 * This free tells the core, and passes the call on to the one that the program would otherwise have had.
 * An allocator that comes before this library takes its place, and then the core is told nothing. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <kedge.h>
#include <stdatomic.h>
#include <stdlib.h>

static void (*_Atomic next_free)(void *);

/* Another library's constructor may free before this one has run, and dlsym may free too. */
__attribute__((constructor)) static void find_next_free(void) {
  static atomic_flag asked = ATOMIC_FLAG_INIT;
  if (!atomic_flag_test_and_set(&asked)) next_free = (void (*)(void *))dlsym(RTLD_NEXT, "free");
}

void free(void *ptr) {
  kedge_note_free(ptr);
  if (!next_free) find_next_free();
  if (next_free) next_free(ptr); /* what is freed during that one search stays allocated */
}
