#include "ocean.h"

#include <string.h>

/* With these, zstd at level 1 gives 1.7, and on a real ocean model's restart file 1.8. */
enum { ROW = 360, COAST = 24, LAND_PERCENT = 38, NOISY_BITS = 49 };
static const uint64_t NOISE = ((uint64_t)1 << NOISY_BITS) - 1, STRIDE = 0x9e3779b97f4a7c15u;

static uint64_t scramble(uint64_t x) {
  x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9u;
  x = (x ^ x >> 27) * 0x94d049bb133111ebu;
  return x ^ x >> 31;
}

uint64_t ocean_word(uint64_t key, size_t index, uint64_t sweeps) {
  size_t column = index % ROW, row = index / ROW;
  key = scramble(key + 1);
  if (scramble(key + row / COAST * ROW + (column + row) / COAST) % 100 < LAND_PERCENT) return 0;
  double east = (double)((column + 3 * row) % 97) - 48.5, smooth = east * (1 + row % 53) * 1e-3;
  uint64_t bits;
  memcpy(&bits, &smooth, sizeof bits);
  return (bits & ~NOISE) | ((scramble(~key + index) + sweeps * STRIDE) & NOISE);
}

void ocean_sweep(uint64_t *words, size_t count) {
  for (size_t i = 0; i < count; i++) {
    uint64_t x = words[i], wet = -((x | -x) >> 63);
    words[i] = (x & ~NOISE) | ((x + STRIDE) & NOISE & wet);
  }
}
