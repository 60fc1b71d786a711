package agent

/*
#include <malloc.h>

// The GNU C library would reserve 64 MiB of address space for each thread, though Go's threads hardly call malloc.
__attribute__((constructor)) static void use_one_arena(void) {
#ifdef M_ARENA_MAX
  mallopt(M_ARENA_MAX, 1);
#endif
}
*/
import "C"
