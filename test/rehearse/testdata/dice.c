/* The library of forgets.c. */
#include <stdint.h>

uint64_t roll(void) {
  static uint64_t seed = 7;
  return seed = seed * 6364136223846793005u + 1;
}
