/* The rank's state. A sweep changes the low bits of every word that is not land, at the speed of memory. The result
 * has a closed form, so every restored word can be checked. */
#include <endian.h>
#include <fcntl.h>
#include <inttypes.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

#include "job.h"

/* With these, zstd at level 1 gives 1.7, and on a real ocean model's restart file 1.8. */
enum { ROW = 360, COAST = 24, LAND_PERCENT = 38, NOISY_BITS = 49 };
/* Of a real file's words, few bits change, so that it compresses as it did. */
enum { SAMPLE_NOISY_BITS = 8 };
static const uint64_t STRIDE = 0x9e3779b97f4a7c15u;

struct region regions[REGIONS], arrays;
struct progress progress;
static uint64_t *words, noisy, key;
static const uint64_t *sample;
static size_t count, sample_count;
static bool noise;

static uint64_t scramble(uint64_t x) {
  x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9u;
  x = (x ^ x >> 27) * 0x94d049bb133111ebu;
  return x ^ x >> 31;
}

/* The made-up ocean is zero over land, and elsewhere smooth with noisy low digits. */
static uint64_t first_word(size_t i) {
  if (sample) return be64toh(sample[(i + key % sample_count) % sample_count]);
  if (noise) return scramble(key + i);
  size_t column = i % ROW, row = i / ROW;
  if (scramble(key + row / COAST * ROW + (column + row) / COAST) % 100 < LAND_PERCENT) return 0;
  double smooth = ((double)((column + 3 * row) % 97) - 48.5) * (double)(1 + row % 53) * 1e-3;
  uint64_t bits;
  memcpy(&bits, &smooth, sizeof bits);
  return (bits & ~noisy) | (scramble(~key + i) & noisy);
}

static inline uint64_t swept(uint64_t x, uint64_t sweeps, uint64_t mask) {
  uint64_t high = x & ~mask, magnitude = high << 1, wet = -((magnitude | -magnitude) >> 63);
  return high | ((x + (sweeps * STRIDE & wet)) & mask);
}

void *allocate(size_t bytes) {
  void *p = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  require(p != MAP_FAILED, "out of memory");
  madvise(p, bytes, MADV_HUGEPAGE);
  return memset(p, 1, bytes);
}

/* Shards differ within a node, and nodes are equal. */
static size_t shard_bytes(void) {
  double place = node_ranks > 1 ? 2.0 * (rank % node_ranks) / (node_ranks - 1) - 1 : 0;
  return (size_t)(number("BYTES") * (1 + number("SPREAD") * place) / 8 / FIELDS) * 8 * FIELDS;
}

void state_allocate(void) {
  count = shard_bytes() / 8, key = scramble((uint64_t)rank + 1);
  words = allocate(count * 8);
  arrays = (struct region){words, count * 8};
  for (int i = 0; i < FIELDS; i++) regions[i] = (struct region){words + i * count / FIELDS, count / FIELDS * 8};
  regions[FIELDS] = (struct region){&progress, sizeof progress};
  noise = !strcmp(setting("DATA"), "noise");
  if (!noise && strcmp(setting("DATA"), "ocean")) {
    int file = open(setting("DATA"), O_RDONLY);
    sample_count = (size_t)lseek(file, 0, SEEK_END) / 8;
    sample = mmap(NULL, sample_count * 8, PROT_READ, MAP_PRIVATE, file, 0);
    require(sample != MAP_FAILED, setting("DATA"));
  }
  noisy = ((uint64_t)1 << (sample ? SAMPLE_NOISY_BITS : NOISY_BITS)) - 1;
}

void state_fill(void) {
  for (size_t i = 0; i < count; i++) words[i] = first_word(i);
}

void state_rewrite(size_t left) {
  const size_t field = count / FIELDS;
  const uint64_t mask = noisy;
  backend_before_write(FIELDS);
  for (size_t n; left > 0; left -= n, progress.rewritten += n) {
    size_t at = progress.rewritten % count, rest = field - at % field;
    n = left < rest ? left : rest;
    backend_before_write((int)(at / field));
    for (uint64_t *word = words + at, *end = word + n; word < end; word++) *word = swept(*word, 1, mask);
  }
}

void state_check(void) {
  uint64_t sweeps = progress.rewritten / count, ahead = progress.rewritten % count;
  size_t wrong = 0, last = 0;
  for (size_t i = 0; i < count; i++) {
    uint64_t right = swept(first_word(i), sweeps + (i < ahead), noisy);
    if (words[i] == right) continue;
    if (!wrong++) fprintf(stderr, "word %zu of %zu is %" PRIx64 ", not %" PRIx64 "\n", i, count, words[i], right);
    last = i;
  }
  if (wrong) fprintf(stderr, "%zu are wrong, up to word %zu\n", wrong, last);
  require(!wrong, "a restored word is wrong");
}

bool state_write(const char *path, bool sync) {
  FILE *file = fopen(path, "w");
  bool ok = file;
  for (int i = 0; i < REGIONS; i++) ok = ok && fwrite(regions[i].ptr, regions[i].bytes, 1, file) == 1;
  return ok && fflush(file) == 0 && (!sync || fsync(fileno(file)) == 0) && fclose(file) == 0;
}

bool state_read(const char *path) {
  FILE *file = fopen(path, "r");
  bool ok = file;
  for (int i = 0; i < REGIONS; i++) ok = ok && fread(regions[i].ptr, regions[i].bytes, 1, file) == 1;
  return ok && fclose(file) == 0;
}
