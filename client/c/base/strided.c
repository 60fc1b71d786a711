/* Copies between an array with any strides and its dense form. */
#include "base.h"
#include "sparse.h"

#include <float.h>

static bool is_padded(const char *description) {
  return LDBL_MANT_DIG == 64 && description && (!strncmp(description, "type=<f16\n", 10) || !strncmp(description, "type=<c32\n", 10));
}

/* The description must be the field's. */
void kdg_find_runs(struct strided *s, const kedge_field_t *field, const struct description *d) {
  s->array = field;
  s->first = field->ptr, s->bytes = s->run = (uint64_t)d->bytes, s->levels = 0, s->padded = is_padded(d->text);
  if (!field->strides || !s->bytes) return;
  s->run = (uint64_t)d->element_bytes;
  for (int64_t i = 0; i < field->dimensions; i++) {
    int64_t axis = field->order == KEDGE_ORDER_F ? i : field->dimensions - 1 - i, count = field->shape[axis], stride = field->strides[axis];
    if (count == 1) continue;
    if (!s->levels && stride == (int64_t)s->run) s->run *= (uint64_t)count;
    else s->count[s->levels] = count, s->stride[s->levels++] = stride;
  }
}

void kdg_one_run(struct strided *s, const struct item *region) {
  s->array = NULL;
  s->first = kdg_pointer(region->address), s->bytes = s->run = region->bytes, s->levels = 0, s->padded = is_padded(region->text);
}

enum direction { GATHER, GATHER_PAST_CACHE, SCATTER_VALUES, SCATTER_ZEROS };

/* Inlined for each usual size, so that an element is one move and not a call. */
static inline __attribute__((always_inline)) void move_runs(enum direction way, char *array, int64_t stride, char *dense, uint64_t run, uint64_t runs) {
  if (way == GATHER)
    for (; runs--; array += stride, dense += run) memcpy(dense, array, run);
  else if (way == GATHER_PAST_CACHE)
    for (; runs--; array += stride, dense += run) kdg_stream_more(dense, array, run);
  else if (way == SCATTER_VALUES)
    for (; runs--; array += stride, dense += run) kdg_put_values(array, dense, run);
  else
    for (; runs--; array += stride, dense += run) kdg_put_zeros(array, dense, run);
}

/* Gathers elements of one or two bytes that lie in the opposite order, a word at a time. */
static void gather_reversed(char *array, char *dense, uint64_t run, uint64_t runs) {
  const uint64_t low_bytes = UINT64_C(0x00ff00ff00ff00ff), in_word = 8 / run;
  for (uint64_t word; runs >= in_word; runs -= in_word, array -= 8, dense += 8) {
    memcpy(&word, array + run - 8, 8);
    word = __builtin_bswap64(word);
    if (run == 2) word = (word & low_bytes) << 8 | (word >> 8 & low_bytes);
    memcpy(dense, &word, 8);
  }
  move_runs(GATHER, array, -(int64_t)run, dense, run, runs);
}

static void move_row(enum direction way, char *array, int64_t stride, char *dense, uint64_t run, uint64_t runs) {
  if (run <= 2 && way == GATHER_PAST_CACHE) way = GATHER;
  if (run <= 2 && way == GATHER && stride == -(int64_t)run) gather_reversed(array, dense, run, runs);
  else if (run == 8) move_runs(way, array, stride, dense, 8, runs);
  else if (run == 4) move_runs(way, array, stride, dense, 4, runs);
  else if (run == 2) move_runs(way, array, stride, dense, 2, runs);
  else if (run == 1) move_runs(way, array, stride, dense, 1, runs);
  else move_runs(way, array, stride, dense, run, runs);
}

static void move_range(enum direction way, const struct strided *s, uint64_t offset, uint64_t bytes, char *dense) {
  for (uint64_t moved; bytes; offset += moved, dense += moved, bytes -= moved) {
    uint64_t number = offset / s->run, within = offset % s->run, run = kdg_min(s->run - within, bytes), runs = 1;
    if (s->levels && run == s->run) runs = kdg_min(bytes / run, (uint64_t)s->count[0] - number % (uint64_t)s->count[0]);
    char *array = s->first + within;
    for (int i = 0; i < s->levels; number /= (uint64_t)s->count[i++]) array += (int64_t)(number % (uint64_t)s->count[i]) * s->stride[i];
    move_row(way, array, s->levels ? s->stride[0] : 0, dense, run, runs);
    moved = run * runs;
  }
}

enum { CACHE_LINE = 64, TILE = 32 };

/* The level along which the runs lie closest together in memory, or 0 if they are long enough for that not to matter. */
static int closest_level(const struct strided *s) {
  int closest = 0;
  for (int i = 1; s->run < CACHE_LINE && i < s->levels; i++)
    if (s->stride[i] && llabs(s->stride[i]) < llabs(s->stride[closest])) closest = i;
  return closest;
}

bool kdg_is_transposed(const struct strided *s) { return closest_level(s); }

/* Transposes a square whose side is one word of elements, by exchanging its corners at each scale. Words are little-endian. */
static inline __attribute__((always_inline)) void transpose_words(const char *from, int64_t stride, char *to, int64_t spacing, int run) {
  const int side = 8 / run;
  uint64_t words[8];
#pragma GCC unroll 8
  for (int i = 0; i < side; i++) memcpy(&words[i], from + i * stride, 8);
#pragma GCC unroll 3
  for (int half = side / 2; half; half /= 2) {
    const int bits = 8 * run * half;
#pragma GCC unroll 8
    for (int i = 0; i < side; i++) {
      if (i & half) continue;
      uint64_t differing = (words[i] >> bits ^ words[i + half]) & UINT64_MAX / ((UINT64_C(1) << bits) + 1);
      words[i] ^= differing << bits, words[i + half] ^= differing;
    }
  }
#pragma GCC unroll 8
  for (int i = 0; i < side; i++) memcpy(to + i * spacing, &words[i], 8);
}

/* For a whole tile of elements of one or two bytes, whose columns have no gaps. */
static inline __attribute__((always_inline)) void transpose_tile(const char *from, int64_t stride, char *to, int64_t spacing, int run) {
  for (int row = 0; row < TILE; row += 8 / run)
    for (int column = 0; column < TILE; column += 8 / run)
      transpose_words(from + row * run + column * stride, stride, to + row * spacing + column * run, spacing, run);
}

static void gather_tile(const struct strided *s, int across, char *from, char *to, int64_t spacing, int64_t rows, int64_t columns) {
  bool by_words = __BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__ && rows == TILE && columns == TILE && s->stride[across] == (int64_t)s->run;
  if (by_words && s->run == 1) transpose_tile(from, s->stride[0], to, spacing, 1);
  else if (by_words && s->run == 2) transpose_tile(from, s->stride[0], to, spacing, 2);
  else
    for (int64_t row = 0; row < rows; row++) move_row(GATHER, from + row * s->stride[across], s->stride[0], to + row * spacing, s->run, (uint64_t)columns);
}

/* Transposes the planes of the first level and another in square tiles, so that each line of the cache is fetched once. */
static void gather_tiles(const struct strided *s, int across, char *dense) {
  int64_t spacing[MAX_DIMENSIONS] = {(int64_t)s->run}, columns = s->count[0], rows = s->count[across];
  for (int i = 1; i < s->levels; i++) spacing[i] = spacing[i - 1] * s->count[i - 1];
  for (int64_t plane = 0; plane < (int64_t)(s->bytes / s->run) / columns / rows; plane++) {
    char *from = s->first, *to = dense;
    for (int64_t i = 1, rest = plane; i < s->levels; i++)
      if (i != across) from += rest % s->count[i] * s->stride[i], to += rest % s->count[i] * spacing[i], rest /= s->count[i];
    for (int64_t top = 0; top < rows; top += TILE)
      for (int64_t left = 0; left < columns; left += TILE)
        gather_tile(s, across, from + top * s->stride[across] + left * s->stride[0], to + top * spacing[across] + left * spacing[0], spacing[across],
                    (int64_t)kdg_min(TILE, (uint64_t)(rows - top)), (int64_t)kdg_min(TILE, (uint64_t)(columns - left)));
  }
}

void kdg_gather(const struct strided *from, uint64_t offset, uint64_t bytes, char *to) {
  int across = bytes == from->bytes ? closest_level(from) : 0;
  if (across) gather_tiles(from, across, to);
  else if (bytes < LEAST_STREAMED) move_range(GATHER, from, offset, bytes, to);
  else move_range(GATHER_PAST_CACHE, from, offset, bytes, to), kdg_end_stream();
}

void kdg_scatter(enum half half, const struct strided *to, uint64_t offset, uint64_t bytes, const char *from) {
  move_range(half == VALUES ? SCATTER_VALUES : SCATTER_ZEROS, to, offset, bytes, (char *)from);
}

/* kdg_sum of the dense form. Each piece is summed while it is in the cache, so the array is read once. */
uint64_t kdg_sum_runs(const struct strided *from, char *copy) {
  char piece[128 * sizeof(struct lanes)];
  struct lanes lanes = kdg_begin_sum(0);
  if (!from->levels && !copy && !from->padded) return kdg_add_to_sum(&lanes, from->first, from->bytes), kdg_end_sum(&lanes);
  for (uint64_t at = 0; at < from->bytes; at += sizeof piece) {
    uint64_t bytes = kdg_min(sizeof piece, from->bytes - at);
    char *to = copy ? copy + at : piece;
    kdg_gather(from, at, bytes, to);
    if (from->padded && copy) to = memcpy(piece, to, bytes);
    for (uint64_t i = 0; from->padded && i + X87_ROOM <= bytes; i += X87_ROOM) memset(to + i + X87_BYTES, 0, X87_ROOM - X87_BYTES);
    kdg_add_to_sum(&lanes, to, bytes);
  }
  return kdg_end_sum(&lanes);
}
