/* State that compresses like an ocean model's: doubles that are zero over land, and elsewhere smooth with noisy
 * low digits. A sweep changes every wet word at the speed of memory, and the result has a closed form. */
#ifndef OCEAN_H
#define OCEAN_H

#include <stddef.h>
#include <stdint.h>

/* Word index of the field named by key, after so many sweeps. */
uint64_t ocean_word(uint64_t key, size_t index, uint64_t sweeps);
void ocean_sweep(uint64_t *words, size_t count);

/* A rank's share of the mean: from 0.25 to 1.75, in an order unrelated to its node. */
static inline double uneven_share(int rank) { return 0.25 + 1.5 * (rank * 7 % 16) / 15; }

#endif
