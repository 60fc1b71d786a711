/* Small helpers that know nothing of checkpoints. */
#include "base.h"
#include "ulimits.h"

#include <stdarg.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <time.h>

int64_t kdg_now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * SECOND + t.tv_nsec;
}

int64_t kdg_nanoseconds(double seconds) { return seconds >= 0 && seconds < 1e9 ? (int64_t)(seconds * 1e9) : NEVER; }

int64_t kdg_after(int64_t duration) { return duration == NEVER ? NEVER : kdg_now() + duration; }

uint64_t kdg_random(void) {
  uint64_t n = 0;
  while (getrandom(&n, sizeof n, 0) < 0 && errno == EINTR) continue;
  return n ^ (uint64_t)kdg_now();
}

/* FNV-1a. */
uint64_t kdg_hash(uint64_t seed, const char *text) {
  uint64_t h = seed ^ UINT64_C(0xcbf29ce484222325);
  for (; text && *text; text++) h = (h ^ (unsigned char)*text) * UINT64_C(0x100000001b3);
  return h;
}

/* Each step can be undone, so a change to any one word changes the result. */
static uint64_t mix(uint64_t sum, uint64_t word) {
  sum = (sum ^ word) * UINT64_C(0x9e3779b97f4a7c15);
  return sum ^ sum >> 32;
}

/* Lanes do not wait for each other. */
static inline void add_words(struct lanes *lanes, const char *data, uint64_t bytes, uint64_t step(uint64_t, uint64_t)) {
  struct lanes own = *lanes;
  uint64_t words[8];
  for (uint64_t at = 0; at < bytes; at += sizeof words) {
    if (bytes - at >= sizeof words) memcpy(words, data + at, sizeof words);
    else memcpy(memset(words, 0, sizeof words), data + at, bytes - at);
    for (int i = 0; i < 8; i++) own.sums[i] = step(own.sums[i], words[i]);
  }
  *lanes = own;
}

void kdg_add_to_sum(struct lanes *lanes, const char *data, uint64_t bytes) { add_words(lanes, data, bytes, kdg_fold); }

/* Each lane has a start of its own, so that a value among zeros counts differently in each place. */
struct lanes kdg_begin_sum(uint64_t seed) {
  struct lanes lanes;
  for (uint64_t i = 0; i < 8; i++) lanes.sums[i] = mix(mix(seed, UINT64_C(0x6a09e667f3bcc908)), (i + 1) * UINT64_C(0xbb67ae8584caa73b));
  return lanes;
}

uint64_t kdg_end_sum(const struct lanes *lanes) {
  uint64_t sum = 0;
  for (int i = 0; i < 8; i++) sum = mix(sum, lanes->sums[i]);
  return sum;
}

static uint64_t sum_from(struct lanes lanes, const char *data, uint64_t bytes) {
  add_words(&lanes, data, bytes, mix);
  return kdg_end_sum(&lanes);
}

/* Both sums are stored, in the marks of outputs, so they may not change. */
uint64_t kdg_sum(uint64_t seed, const char *data, uint64_t bytes) { return sum_from(kdg_begin_sum(seed), data, bytes); }
uint64_t kdg_sample_sum(const char *data, uint64_t bytes) { return sum_from((struct lanes){{0}}, data, bytes); }

/* Those that can be put off. */
void kdg_all_signals(sigset_t *signals) {
  sigfillset(signals);
  sigdelset(signals, SIGSEGV); /* blocking these would only turn them fatal */
  sigdelset(signals, SIGBUS);
}

const char *kdg_env(const char *name) {
  const char *value = getenv(name);
  return value && *value ? value : NULL;
}

/* A name is UTF-8 without control characters. */
bool kdg_is_name(const char *name, size_t max_bytes) {
  static const uint32_t least[] = {0x20, 0x80, 0x800, 0x10000};
  if (!name || !*name || strnlen(name, max_bytes + 1) > max_bytes) return false;
  for (const unsigned char *p = (const unsigned char *)name; *p;) {
    uint32_t rune = *p++;
    if ((rune >= 0x7f && rune < 0xc0) || rune > 0xf4) return false;
    int more = (rune >= 0xc0) + (rune >= 0xe0) + (rune >= 0xf0);
    if (more) rune &= 0x3fu >> more;
    for (int i = 0; i < more; i++, p++) {
      if ((*p & 0xc0) != 0x80) return false;
      rune = rune << 6 | (*p & 0x3fu);
    }
    if (rune < least[more] || rune > 0x10ffff || (rune >= 0xd800 && rune < 0xe000)) return false;
  }
  return true;
}

/* MS_ASYNC does nothing but look for holes. */
bool kdg_is_mapped(uint64_t address, uint64_t bytes) {
  uint64_t start = kdg_down(address, kdg_page());
  return !bytes || !msync(kdg_pointer(start), address + bytes - start, MS_ASYNC) || errno != ENOMEM;
}

/* kdg_is_mapped for many ranges in a row. Small ones are mostly neighbours, so it asks about their surroundings, and remembers those. */
bool kdg_is_next_mapped(struct range *known, uint64_t address, uint64_t bytes) {
  enum { SURROUNDINGS = 128 << 10 };
  if (address >= known->start && address + bytes <= known->end) return true;
  struct range around = {kdg_down(address, SURROUNDINGS), kdg_up(address + bytes, SURROUNDINGS)};
  if (!bytes || bytes >= SURROUNDINGS / 2 || !kdg_is_mapped(around.start, around.end - around.start)) return kdg_is_mapped(address, bytes);
  return *known = around, true;
}

/* Appends to a list, which the caller frees. */
bool kdg_add_range(struct range **ranges, size_t *count, struct range r) {
  if (*count && (*ranges)[*count - 1].end == r.start) return (*ranges)[*count - 1].end = r.end, true;
  struct range *grown = *count % 64 ? *ranges : realloc(*ranges, (*count + 64) * sizeof r);
  if (!grown) return false;
  *ranges = grown;
  grown[(*count)++] = r;
  return true;
}

/* To pass `ulimit -f` would raise SIGXFSZ, even in memory. */
bool kdg_fits_file_limit(uint64_t bytes) {
  struct rlimit limit;
  if (getrlimit(RLIMIT_FSIZE, &limit) || bytes <= limit.rlim_cur) return true;
  return errno = EFBIG, false;
}

/* Writes first, a NUL, and as much of second as fits. */
void kdg_pair(char *to, size_t capacity, const char *first, const char *second) {
  char *rest = stpcpy(to, first) + 1;
  size_t bytes = strnlen(second, capacity - (size_t)(rest - to) - 1);
  *(char *)mempcpy(rest, second, bytes) = 0;
}

void kdg_close(int *fd) {
  int old = *fd;
  *fd = -1; /* first, so that a fork in another thread never closes a reused number */
  if (old >= 0) close(old);
}

/* The arguments may include the previous error. */
int kdg_fail(kedge_t *k, int code, const char *format, ...) {
  char text[sizeof k->error];
  va_list arguments;
  va_start(arguments, format);
  vsnprintf(text, sizeof text, format, arguments);
  va_end(arguments);
  strcpy(k->error, text);
  return code;
}

int kdg_fail_errno(kedge_t *k, const char *action) {
  return kdg_fail(k, KEDGE_ESYSTEM, "cannot %s: %s; `kedge doctor` checks this node", action, kdg_strerror(errno));
}

int kdg_usable(kedge_t *k) {
  if (!k) return KEDGE_EINVAL;
  if (k->forked) return kdg_fail(k, KEDGE_EINVAL, "this handle belongs to the parent process; a child must open its own");
  return k->broken;
}
