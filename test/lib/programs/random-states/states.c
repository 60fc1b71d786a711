#define _GNU_SOURCE
#include "states.h"

#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

enum { MOST_ITEMS = 300, PAGE = 4096, CHUNK = 2 << 20 };

struct held {
  struct item item;
  char *map;
  size_t span, lead;
  uint64_t content, poison; /* seeds */
};

/* The state before the latest stays mapped, since its snapshot may be unfinished. */
static struct held generations[2][MOST_ITEMS], *held = generations[0];
static int count;
static int64_t action;
static char *actions;

static uint64_t setting(const char *name) { return strtoull(getenv(name), NULL, 10); }
static uint64_t least(uint64_t a, uint64_t b) { return a < b ? a : b; }

static uint64_t mix(uint64_t a, uint64_t b) {
  uint64_t x = a + (b + 1) * 0x9e3779b97f4a7c15;
  x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9, x = (x ^ x >> 27) * 0x94d049bb133111eb;
  return x ^ x >> 31;
}
static uint64_t draw(uint64_t *r) { return mix(*r += 0x9e3779b97f4a7c15, 0); }
static uint64_t below(uint64_t *r, uint64_t n) { return draw(r) % n; }
#define ONE_OF(r, ...) ((uint64_t[]){__VA_ARGS__})[below(r, sizeof((uint64_t[]){__VA_ARGS__}) / sizeof(uint64_t))]

uint64_t choose(uint64_t among) {
  static uint64_t calls;
  return mix(mix(setting("SALT"), setting("KEDGE_RANK")), calls++) % among;
}

/* A place at or near a later edge of a unit, page, block, tile, chunk or stretch. */
static uint64_t edge_after(uint64_t *r, uint64_t at) {
  uint64_t unit = 1 << ONE_OF(r, 3, 8, 9, 12, 12, 13, 14, 16, 17, 18, 20, 21, 21, 21, 22, 24), edge = (at / unit + 1 + below(r, 2)) * unit;
  uint64_t miss = ONE_OF(r, 0, 0, 0, 1, 4, 8, 64, 777, 2048) % unit;
  return below(r, 2) || edge - miss <= at ? edge + miss : edge - miss;
}

struct format {
  size_t width, row;
  int swapped;
};

static struct format draw_format(uint64_t *r) {
  struct format f;
  f.width = ONE_OF(r, 4, 8), f.row = ONE_OF(r, 7, 8, 90, 256, 1001, 4096, 8191, 40000), f.swapped = !below(r, 3);
  return f;
}

static uint64_t bits_of(double value, size_t width) {
  uint64_t bits = 0;
  memcpy(&bits, width == 8 ? (void *)&value : &(float){(float)value}, width);
  return bits;
}

static void fill_stretch(uint64_t *r, struct format f, char *data, size_t from, size_t to) {
  enum { ZEROS, CONSTANT, NANS, NOISE, SPECKS, REPEATS, SMOOTH, COAST, ROUGH } kind = ONE_OF(r, ZEROS, ZEROS, ZEROS, CONSTANT, NANS, NOISE, SPECKS, REPEATS, SMOOTH, SMOOTH, COAST, ROUGH);
  if (setting("DENSE") && below(r, 8)) kind = ONE_OF(r, NOISE, ROUGH, ROUGH);
  static const double odd[] = {0, -0.0, 1, -9999, 1e20, NAN, INFINITY, -INFINITY, 1e-42, 1e-310, 3e38, 1e308};
  uint64_t fill = bits_of(odd[below(r, 12)], f.width), salt = draw(r), roughness = (UINT64_C(1) << below(r, 6 * f.width)) - 1;
  double scale = below(r, 4) ? 280 : odd[8 + below(r, 4)], level = (double)below(r, 2);
  if (kind == ZEROS) return (void)memset(data + from, 0, to - from);
  for (size_t i = from / f.width, x = i % f.row, y = i / f.row; i * f.width < to; i++, x = x + 1 < f.row ? x + 1 : (y++, 0)) {
    double u = (double)x / (double)f.row, v = (double)(y % 512) / 512;
    uint64_t noise = mix(salt, i), word = bits_of(scale * (level + (u - 0.4) * (v - 0.3) * (u + v)), f.width);
    if (kind == CONSTANT || (kind == COAST && (u * u + v < 0.5 || noise % 300 == 0))) word = fill;
    if (kind == NANS) word = bits_of(INFINITY, f.width) | (noise & roughness) | (noise & bits_of(-0.0, f.width));
    if (kind == NOISE) word = noise;
    if (kind == SPECKS) word = noise % 1500 ? 0 : UINT64_C(1) << (noise >> 32) % (8 * f.width);
    if (kind == REPEATS) word = mix(salt, x);
    if (kind == ROUGH) word ^= noise % 5000 ? noise & roughness : noise;
    if (f.swapped) word = __builtin_bswap64(word) >> (64 - 8 * f.width);
    size_t skipped = i * f.width < from ? from - i * f.width : 0;
    word >>= 8 * skipped;
    memcpy(data + i * f.width + skipped, &word, sizeof word); /* the next word or stretch covers the excess */
  }
}

/* Makes the whole global array, and copies this rank's part. */
static void put_values(const struct held *h, char *to) {
  const struct item *it = &h->item;
  uint64_t r = h->content;
  size_t bytes = it->global[0] * it->global[1] * it->width;
  char *all = malloc(bytes + 16);
  struct format usual = draw_format(&r);
  for (size_t at = 0, end; at < bytes; at = end) end = least(edge_after(&r, at), bytes), fill_stretch(&r, below(&r, 6) ? usual : draw_format(&r), all, at, end);
  /* An item may begin anywhere in its shard. With one word left in each page, any cut through it has only zeros on one side. */
  size_t every = setting("DENSE") ? CHUNK : ONE_OF(&r, CHUNK, CHUNK, 2 * PAGE, PAGE + 8, PAGE + 8);
  for (size_t edge = every; edge + PAGE < bytes; edge += every) memset(all + edge, 0, PAGE);
  for (int64_t y = 0; y < it->shape[1]; y++) {
    const char *row = all + ((it->offset[1] + y) * it->global[0] + it->offset[0]) * it->width;
    if (it->strides[0] == it->width) memcpy(to + y * it->strides[1], row, it->shape[0] * it->width);
    else for (int64_t x = 0; x < it->shape[0]; x++) memcpy(to + y * it->strides[1] + x * it->strides[0], row + x * it->width, it->width);
  }
  free(all);
}

/* The same memory each time: untouched, poisoned, or here and there poisoned, read or specked. */
static char *map_for(const struct held *h) {
  uint64_t r = h->poison, kind = below(&r, 4);
  char *map = mmap(NULL, h->span, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (map == MAP_FAILED) perror("mmap"), exit(2);
  madvise(map, h->span, below(&r, 2) ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
  if (kind >= 2) memset(map, 0xa5, h->span);
  for (size_t at = 0, end; kind == 1 && at < h->span; at = end) {
    end = least(edge_after(&r, at), h->span);
    uint64_t touch = below(&r, 4);
    if (touch == 1) memset(map + at, 0xa5, end - at);
    for (size_t i = at; touch >= 2 && i < end; i += PAGE - 1)
      if (touch == 2) map[i] = 1;
      else (void)((volatile char *)map)[i];
  }
  return map;
}

static uint64_t draw_bytes(uint64_t *r, int large) {
  uint64_t most = setting("BYTES");
  if (large) return below(r, 3) ? most / 2 + below(r, most / 2) : least(edge_after(r, most / 2), most);
  if (!below(r, 4)) return ONE_OF(r, 0, 1, 7, 8, 9, 63, 4095);
  return edge_after(r, 0) % (most / count + 1);
}

/* Uneven, but the same on every rank. */
static int64_t cut(uint64_t salt, int64_t cells, int64_t rank, int64_t ranks) {
  return rank && rank < ranks ? cells * (rank * 8 - (int64_t)(mix(salt, rank) % 7)) / (ranks * 8) : cells * rank / ranks;
}

static void plan(struct held *h, int id, int64_t step) {
  struct item *it = &h->item;
  int64_t rank = setting("KEDGE_RANK"), ranks = setting("KEDGE_SIZE"), blocks = setting("BLOCKS");
  uint64_t seed = setting("SEED"), own = mix(mix(seed, blocks ? 0 : rank), id), r = own, salt = mix(setting("SALT"), id);
  *it = (struct item){.id = id, .is_block = blocks, .width = ONE_OF(&r, 1, 4, 8)};
  it->is_file = !blocks && mix(seed, 2) % 3 == 0 && !below(&r, 3);
  h->content = mix(own, below(&r, 4) ? step : 0);
  if (!below(&r, 3)) r = mix(r, step / 2); /* it grows and shrinks */
  uint64_t cells = draw_bytes(&r, id == (int)(mix(seed, 3) % count)) / it->width;
  if (blocks && cells < 4096) cells += 4096;
  it->global[1] = cells >= 4096 ? ONE_OF(&r, 1, 1, 64, 100, cells / 1001, cells / 512, cells / 3) : 1;
  it->global[0] = cells / it->global[1];
  memcpy(it->shape, it->global, sizeof it->shape);
  int d = it->global[salt & 1] >= 64 ? salt & 1 : !(salt & 1);
  if (blocks) it->offset[d] = cut(salt, it->global[d], rank, ranks), it->shape[d] = cut(salt, it->global[d], rank + 1, ranks) - it->offset[d];
}

static void place(struct held *h, int strided) {
  struct item *it = &h->item;
  uint64_t r = choose(UINT64_MAX), gaps = strided && !it->is_file;
  it->strides[0] = it->width * (gaps && !below(&r, 5) ? 2 : 1);
  it->strides[1] = it->strides[0] * it->shape[0] + it->width * gaps * ONE_OF(&r, 0, 0, 1, 3);
  h->lead = ONE_OF(&r, 0, 16, 2048, PAGE - 1, h->content % PAGE, h->content % PAGE);
  if (strided) h->lead -= h->lead % it->width;
  h->span = h->lead + it->strides[1] * it->shape[1] + PAGE, h->poison = draw(&r);
  h->map = map_for(h), it->at = h->map + h->lead;
}

/* The bytes around and between the elements must be as they were. */
static void check(const struct held *h) {
  char *wanted = map_for(h);
  put_values(h, wanted + h->lead);
  if (memcmp(wanted, h->map, h->span)) {
    size_t at = 0;
    while (wanted[at] == h->map[at]) at++;
    printf("a wrong byte: rank %s, step %ld, item %ld, at %ld of %ld, %zu into a page: %02hhx for %02hhx\n", getenv("KEDGE_RANK"), -action, h->item.id,
           (long)(at - h->lead), h->item.strides[1] * h->item.shape[1], at % PAGE, h->map[at], wanted[at]);
    exit(1);
  }
  munmap(wanted, h->span);
}

int64_t next_action(int strided) {
  for (int i = 0; action < 0 && i < count; i++) check(&held[i]);
  if (!(action = strtoll(actions ? actions : getenv("ACTIONS"), &actions, 10))) return 0;
  count = (int)ONE_OF(&(uint64_t){mix(setting("SEED"), 1)}, 1, 1, 2, 3, 5, 12, 40, MOST_ITEMS);
  held = generations[held == generations[0]];
  for (int i = 0; i < count; i++)
    if (held[i].map) munmap(held[i].map, held[i].span);
  for (int i = 0; i < count; i++) {
    struct held *h = &held[choose(i + 1)];
    held[i] = *h;
    plan(h, i, labs(action)), place(h, strided);
    if (action > 0) put_values(h, h->item.at);
  }
  return action;
}

const struct item *item_at(int index) { return index < count ? &held[index].item : NULL; }

void spoil(int index) {
  const struct held *h = &held[index];
  size_t middle = choose(h->span);
  memset(h->map + middle, 0x5a, h->span - middle), memset(h->map, 0x5a, middle);
}

void pass_file(int index, const char *path) {
  const struct item *it = item_at(index);
  size_t bytes = it->strides[1] * it->shape[1];
  FILE *file = fopen(path, action > 0 ? "w" : "r");
  if (!file || (action > 0 ? fwrite(it->at, 1, bytes, file) : fread(it->at, 1, bytes + 1, file)) != bytes || fclose(file))
    printf("%s does not have %zu bytes\n", path, bytes), exit(1);
}

int level_to_await(void) {
  char *rest = actions;
  int64_t next_save;
  while ((next_save = strtoll(rest, &rest, 10)) < 0) continue;
  return next_save ? strtoll(actions, NULL, 10) < 0 : (int)setting("LAST_LEVEL");
}
