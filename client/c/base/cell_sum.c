/* The sum by which ranks compare an array of several dimensions, in whatever order each holds it.
 *
 * Small cells are packed into words of 8 bytes along one axis, which the shape alone chooses. Each word is hashed with
 * a key for its index, and the hashes are added. So memory can be read in its own order. See journal/a-sum-in-any-order.md. */
#include "base.h"

enum { WORD = 8 };
enum { LONG_AXIS = 32 };   /* cells make mostly whole words. Unlike the rest, this is part of the sum's definition. */
enum { LONG_ROW = 12 };    /* words repay a loop along them */
enum { ROW_WORDS = 256 };  /* are taken at a time */
enum { ZIPPED = 16 };      /* bytes are interleaved at a time */
enum { SLAB = 128 << 10 }; /* bytes are summed, and then copied while they are in the cache */

/* From one index to the next, the address grows by stride, and the key by step. */
struct axis {
  int64_t count, stride;
  uint64_t step;
};

/* An array, or a part of it, as cells of 1, 2, 4 or 8 bytes. A larger element is a last axis of those. */
struct cells {
  const char *first;
  uint64_t key;
  int size, dimensions, packed; /* the last is the axis along which cells make words */
  struct axis axes[MAX_DIMENSIONS]; /* enough, since each doubles the size at least */
};

/* Words, each of which is so many cells that lie `spacing` bytes apart, and then zeros. */
struct packing {
  int size, lanes;
  int64_t spacing;
  struct axis axes[MAX_DIMENSIONS]; /* those with the shortest strides come first */
  const struct axis *row;               /* of the innermost loop */
};

/* Some of them, along one axis. */
struct row {
  const char *first;
  int64_t count, stride, spacing;
  uint64_t key, step;
};

/* SplitMix64, so that no few steps along one axis equal a few along others. */
static uint64_t step_of(int axis) {
  uint64_t x = (uint64_t)(axis + 3) * UINT64_C(0x9e3779b97f4a7c15);
  x = (x ^ x >> 30) * UINT64_C(0xbf58476d1ce4e5b9);
  x = (x ^ x >> 27) * UINT64_C(0x94d049bb133111eb);
  return (x ^ x >> 31) | 1;
}

/* A cell, at its place in a word. */
static inline __attribute__((always_inline)) uint64_t in_lane(const char *cell, int size, int lane) {
  uint64_t word = 0;
  memcpy(&word, cell, (size_t)size);
  return __BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__ ? word << 8 * size * lane : word >> 8 * size * lane;
}

/* Inlined for each size and number of lanes, so that a word is a few loads. */
static inline __attribute__((always_inline)) uint64_t sum_lanes(struct row r, int size, int lanes) {
  uint64_t sum = 0;
#pragma GCC unroll 2
  for (int64_t i = 0; i < r.count; i++, r.key += r.step) {
    uint64_t word = 0;
#pragma GCC unroll 8
    for (int lane = 0; lane < lanes; lane++) word |= in_lane(r.first + i * r.stride + lane * r.spacing, size, lane);
    sum += kdg_fold(r.key, word);
  }
  return sum;
}

/* Interleaves two rows of cells. The inner loop has a fixed count, so that compilers make vector instructions of it. */
static inline __attribute__((always_inline)) void zip(char *restrict to, const char *restrict a, const char *restrict b,
                                                      size_t size, int64_t bytes) {
  for (int64_t at = 0; at < bytes; at += ZIPPED, a += ZIPPED, b += ZIPPED, to += 2 * ZIPPED)
    for (size_t i = 0; i < ZIPPED; i += size) memcpy(to + 2 * i, a + i, size), memcpy(to + 2 * i + size, b + i, size);
}

/* Where the words' bytes lie side by side in eight rows, to interleave those is twice as fast as eight loads a word. */
static uint64_t sum_byte_lanes(struct row r) {
  char pairs[4][2 * ROW_WORDS], quads[2][4 * ROW_WORDS], words[WORD * ROW_WORDS];
  int64_t count = r.stride == 1 ? r.count - r.count % ZIPPED : 0;
  for (int i = 0; i < 4; i++) zip(pairs[i], r.first + 2 * i * r.spacing, r.first + (2 * i + 1) * r.spacing, 1, count);
  for (int i = 0; i < 2; i++) zip(quads[i], pairs[2 * i], pairs[2 * i + 1], 2, 2 * count);
  zip(words, quads[0], quads[1], 4, 4 * count);
  uint64_t sum = sum_lanes((struct row){words, count, WORD, 0, r.key, r.step}, WORD, 1);
  r.first += count, r.key += (uint64_t)count * r.step, r.count -= count;
  return sum + sum_lanes(r, 1, 8);
}

static uint64_t sum_row(const struct packing *w, const char *first, uint64_t key, int64_t count) {
  const struct row r = {first, count, w->row->stride, w->spacing, key, w->row->step};
  bool whole = w->lanes * w->size == WORD, adjacent = w->lanes == 1 || w->spacing == w->size;
  if (whole && adjacent) return sum_lanes(r, WORD, 1);
  if (w->size == 4) return whole ? sum_lanes(r, 4, 2) : sum_lanes(r, 4, 1);
  if (w->size == 2) return whole ? sum_lanes(r, 2, 4) : sum_lanes(r, 2, w->lanes);
  return whole ? sum_byte_lanes(r) : sum_lanes(r, 1, w->lanes);
}

/* Sums along the first so many axes. Once the row's own is behind, count is its length. */
static uint64_t sum_axes(const struct packing *w, int axes, const char *from, uint64_t key, int64_t count) {
  if (!axes) return sum_row(w, from, key, count);
  const struct axis *a = &w->axes[axes - 1];
  uint64_t sum = 0;
  for (int64_t i = 0; i < a->count; i += a == w->row ? ROW_WORDS : 1) {
    if (a == w->row) count = (int64_t)kdg_min(ROW_WORDS, (uint64_t)(a->count - i));
    sum += sum_axes(w, axes - 1, from + i * a->stride, key + (uint64_t)i * a->step, count);
  }
  return sum;
}

/* Sums so many words along the packed axis, from the given one on. */
static uint64_t sum_words(const struct cells *c, int64_t start, int64_t count, int lanes) {
  if (!count || !lanes) return 0;
  struct axis packed = c->axes[c->packed];
  struct packing w;
  w.size = c->size, w.lanes = lanes, w.spacing = packed.stride;
  packed.count = count, packed.stride *= WORD / c->size;
  for (int d = 0, i; d < c->dimensions; d++) {
    struct axis a = d == c->packed ? packed : c->axes[d];
    for (i = d; i && llabs(w.axes[i - 1].stride) > llabs(a.stride); i--) w.axes[i] = w.axes[i - 1];
    w.axes[i] = a;
  }
  w.row = w.axes;
  for (int d = 1; d < c->dimensions && w.row->count < LONG_ROW; d++)
    if (w.axes[d].count > w.row->count) w.row = &w.axes[d];
  return sum_axes(&w, c->dimensions, c->first + start * packed.stride, c->key + (uint64_t)start * packed.step, 0);
}

static uint64_t sum_cells(const struct cells *c, bool padded) {
  int64_t lanes = WORD / c->size, count = c->axes[c->packed].count;
  uint64_t sum = sum_words(c, 0, count / lanes, (int)lanes) + sum_words(c, count / lanes, 1, (int)(count % lanes));
  if (!padded) return sum;
  struct cells exponents = *c;
  exponents.first += WORD, exponents.size = X87_BYTES - WORD, exponents.key += step_of(-2);
  /* Each is a word of its own, so that the packed axis is counted as it is for the digits. */
  exponents.packed = exponents.dimensions, exponents.axes[exponents.dimensions++] = (struct axis){1, 0, 0};
  return sum + sum_cells(&exponents, false);
}

static void add_axis(struct cells *c, int64_t count, int64_t stride) {
  if (count == 1) return;
  int d = c->dimensions++;
  c->axes[d] = (struct axis){count, stride, step_of(d)};
  if (count >= LONG_AXIS || count > c->axes[c->packed].count) c->packed = d;
}

static void find_cells(struct cells *c, const struct strided *memory) {
  const kedge_field_t *a = memory->array;
  int64_t element = (int64_t)memory->bytes, dense[MAX_DIMENSIONS];
  for (int64_t i = 0; i < a->dimensions; i++) {
    int64_t d = a->order == KEDGE_ORDER_F ? a->dimensions - 1 - i : i;
    dense[d] = element /= a->shape[d];
  }
  c->first = memory->first, c->key = step_of(-1), c->dimensions = c->packed = 0;
  for (c->size = WORD; element % c->size;) c->size /= 2;
  for (int64_t d = 0; d < a->dimensions; d++) add_axis(c, a->shape[d], a->strides ? a->strides[d] : dense[d]);
  int64_t room = memory->padded ? X87_ROOM : c->size;
  add_axis(c, element / room, room);
}

static int long_dimensions(const kedge_field_t *a) {
  int count = 0;
  for (int64_t d = 0; d < a->dimensions; d++) count += a->shape[d] > 1;
  return count;
}

/* Copies the array to its dense form too, unless copy is NULL. */
uint64_t kdg_sum_array(const struct strided *memory, char *copy) {
  int dimensions = memory->array && memory->bytes ? long_dimensions(memory->array) : 0;
  if (dimensions < 2) return kdg_sum_runs(memory, copy);
  struct cells c;
  find_cells(&c, memory);
  int slowest = memory->array->order == KEDGE_ORDER_F ? dimensions - 1 : 0;
  const struct axis whole = c.axes[slowest];
  const uint64_t count = (uint64_t)whole.count, plane = memory->bytes / count;
  const uint64_t lanes = slowest == c.packed ? WORD / (uint64_t)c.size : 1;
  const uint64_t planes = copy && !kdg_is_transposed(memory) ? kdg_up(SLAB / plane + 1, lanes) : count;
  uint64_t sum = 0;
  for (uint64_t at = 0, key = c.key; at < count; at += planes) {
    uint64_t taken = kdg_min(planes, count - at);
    c.first = memory->first + (int64_t)at * whole.stride, c.key = key + at / lanes * whole.step;
    c.axes[slowest].count = (int64_t)taken;
    sum += sum_cells(&c, memory->padded);
    if (copy) kdg_gather(memory, at * plane, taken * plane, copy + at * plane);
  }
  return sum;
}
