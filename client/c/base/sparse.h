/* The copy of a restore, for the core and for the drop-in libraries. It writes no zeros over zeros, so
 * a page that the program has never touched gets no memory.
 *
 * A range takes its values before its zeros. To read a huge page before its first write can leave it in small ones.
 * Both passes must get the same range, or they would cut it into different pieces, and each leave some to the other. */
#ifndef KEDGE_SPARSE_H
#define KEDGE_SPARSE_H

#include <stdbool.h>

#include "stream.h"

enum { SMALLEST_PAGE = 4096 };

/* There must be at least one byte. */
static inline __attribute__((always_inline)) bool kdg_is_zero(const char *data, size_t bytes) {
  uint64_t word = 0;
  memcpy(&word, data, bytes < sizeof word ? bytes : sizeof word);
  return !word && (bytes <= sizeof word || !memcmp(data, data + sizeof word, bytes - sizeof word));
}

/* How many of the bytes are judged together: those in the first page, or a whole element. */
static inline __attribute__((always_inline)) size_t kdg_first_piece(const char *to, size_t bytes) {
  size_t rest = SMALLEST_PAGE - (uintptr_t)to % SMALLEST_PAGE;
  return bytes <= sizeof(uint64_t) || bytes < rest ? bytes : rest;
}

/* Copies the pieces that are not all zeros. */
static inline __attribute__((always_inline)) void kdg_put_values(char *to, const char *from, size_t bytes) {
  size_t start = 0;
  for (size_t at = 0, piece; at < bytes; at += piece) {
    piece = kdg_first_piece(to + at, bytes - at);
    if (!kdg_is_zero(from + at, piece)) continue;
    if (at > start) kdg_stream(to + start, from + start, at - start);
    start = at + piece;
  }
  if (bytes > start) kdg_stream(to + start, from + start, bytes - start);
}

/* Copies the other pieces, where they differ. */
static inline __attribute__((always_inline)) void kdg_put_zeros(char *to, const char *from, size_t bytes) {
  for (size_t at = 0, piece; at < bytes; at += piece) {
    piece = kdg_first_piece(to + at, bytes - at);
    if (kdg_is_zero(from + at, piece) && !kdg_is_zero(to + at, piece)) memset(to + at, 0, piece);
  }
}

#endif
