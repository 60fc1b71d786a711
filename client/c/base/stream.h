/* The copy of a snapshot, for the core and for the drop-in libraries. */
#ifndef KEDGE_STREAM_H
#define KEDGE_STREAM_H

#include <stdint.h>
#include <string.h>
#ifdef __SSE2__
#include <emmintrin.h>
#endif

/* Copies past the cache. memcpy does so only for sizes far above a chunk. Other threads may not see the bytes before kdg_end_stream. */
static inline void kdg_stream_more(char *to, const char *from, size_t bytes) {
#ifdef __SSE2__
  if (bytes >= 1 << 10) {
    size_t head = -(uintptr_t)to % 64;
    memcpy(to, from, head);
    to += head, from += head, bytes -= head;
    for (; bytes >= 64; to += 64, from += 64, bytes -= 64) {
      const __m128i *in = (const __m128i *)from;
      __m128i a = _mm_loadu_si128(in), b = _mm_loadu_si128(in + 1), c = _mm_loadu_si128(in + 2), d = _mm_loadu_si128(in + 3);
      __m128i *out = (__m128i *)to;
      _mm_stream_si128(out, a), _mm_stream_si128(out + 1, b), _mm_stream_si128(out + 2, c), _mm_stream_si128(out + 3, d);
    }
  }
#endif
  memcpy(to, from, bytes);
}

static inline void kdg_end_stream(void) {
#ifdef __SSE2__
  _mm_sfence();
#endif
}

enum { LEAST_STREAMED = 64 << 10 };

/* Both of those, where that is worth the wait at the end. */
static inline void kdg_stream(char *to, const char *from, size_t bytes) {
  if (bytes < LEAST_STREAMED) {
    memcpy(to, from, bytes);
  } else {
    kdg_stream_more(to, from, bytes);
    kdg_end_stream();
  }
}

#endif
