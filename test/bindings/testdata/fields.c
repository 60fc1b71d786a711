/* Tries the by-value calls in the way that the argument names, on a new job. */
#include <kedge.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

int kedge_saved_description(kedge_t *k, const char *name, const char **description); /* of history.h */

static kedge_t *k;
static int result;

#define CHECK(condition) \
  if (!(condition)) printf("line %d: %d: %s\n", __LINE__, result, kedge_error(k)), exit(1)
#define SAVE(step, flags) for (int turn = 0; kedge_saving(k, step, flags, &result); turn++)
#define LOAD while (kedge_loading(k, NULL, &result))
#define GIVES(code, words) CHECK(result == (code) && strstr(kedge_error(k), words))
#define IS_SAVED CHECK(!result && !(result = kedge_wait(k, KEDGE_SAVED, -1, NULL)))

static int words(const char *name, int64_t *first, int64_t count) {
  return kedge_fields(k, &(kedge_field_t){name, first, "i8", 1, &count, .order = KEDGE_ORDER_C}, 1);
}

static void fill(int64_t *array, int64_t count, int64_t seed) {
  for (int64_t i = 0; i < count; i++) array[i] = seed << 32 | i;
}

static bool is_filled(const int64_t *array, int64_t count, int64_t seed) {
  while (count && array[count - 1] == (seed << 32 | (count - 1))) count--;
  return !count;
}

enum { FIELDS = 7, ROOM = 700000 };
static int64_t *map(void) { return mmap(NULL, ROOM * 8, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); }

/* Under copy-on-write, fields move between the runs, share memory, and are overwritten straight after their calls. */
static void moves(void) {
  int64_t *homes[FIELDS], counts[FIELDS], *loaded = map();
  for (int i = 0; i < FIELDS; i++) homes[i] = map();
  for (int step = 1; step <= 24; step++) {
    int fates[FIELDS];
    for (int i = 0; i < FIELDS; i++) counts[i] = rand() % 3 ? 20000 + rand() % (ROOM - 20010) : 20000 + rand() % 999, fates[i] = rand();
    SAVE(step, KEDGE_REQUIRED)
    for (int n = 0; n < FIELDS; n++) {
      int i = turn && step % 3 == 0 ? FIELDS - 1 - n : n, home = fates[i] % 7 ? i : 0;
      if (turn && home && fates[i] & 16) {
        int64_t *old = homes[home];
        homes[home] = map();
        munmap(old, ROOM * 8);
      }
      fill(homes[home] + i, counts[i], step * FIELDS + i);
      words((char[]){(char)('a' + i), 0}, homes[home] + i, counts[i]);
      if (fates[i] & 32) fill(homes[home], ROOM, 0);
    }
    for (int i = 0; step % 2 && i < FIELDS; i++) fill(homes[i], ROOM, 0);
    kedge_status_t status;
    CHECK(!kedge_status(k, &status) && !strcmp(status.mode, getenv("KEDGE_SNAPSHOT")));
    IS_SAVED;
    LOAD for (int i = 0; i < FIELDS; i++) CHECK(!words((char[]){(char)('a' + i), 0}, loaded, counts[i]) && is_filled(loaded, counts[i], step * FIELDS + i));
    CHECK(!result);
  }
}

/* Any view of a cube is saved as its dense form, and loaded back into that view alone. */
static void strides(void) {
  enum { SIDE = 24, CELLS = SIDE * SIDE * SIDE };
  static int64_t cube[CELLS], dense[CELLS], seen[CELLS];
  for (int step = 1; step <= 40; step++) {
    int64_t shape[3], steps[3], first = 0, spacing[] = {1, SIDE, SIDE * SIDE}, cells = 1;
    for (int d = 0, turned = rand() % 2; d < 3; d++) {
      int64_t by = (int64_t[]){1, 1, 1, 2, -1, -3}[rand() % 6], unit = spacing[turned ? 2 - d : d];
      shape[d] = rand() % 2 ? SIDE / llabs(by) : 1 + rand() % (SIDE / llabs(by));
      steps[d] = 8 * by * unit, first += by < 0 ? (SIDE - 1) * unit : 0, cells *= shape[d];
    }
    kedge_field_t view = {"view", cube + first, "i8", 3, shape, steps, KEDGE_ORDER_F, .same = step % 2}, packed = {"view", dense, "i8", 3, shape, .order = 0};
    fill(cube, CELLS, step);
    SAVE(step, KEDGE_REQUIRED) kedge_fields(k, &view, 1);
    IS_SAVED;
    memset(cube, 0, sizeof cube), memset(seen, 0, sizeof seen);
    LOAD kedge_fields(k, (kedge_field_t[]){view, packed}, 2);
    CHECK(!result);
    for (int64_t i = 0; i < cells; i++) {
      int64_t at = first + (i % shape[0] * steps[0] + i / shape[0] % shape[1] * steps[1] + i / shape[0] / shape[1] * steps[2]) / 8;
      CHECK(dense[i] == (seen[at] = (int64_t)step << 32 | at));
    }
    CHECK(!memcmp(cube, seen, sizeof cube));
  }
}

/* Ranks that protect an array are compared with ranks that name it as a field, in either order. */
static void sums(void) {
  enum { ROWS = 37, COLUMNS = 5 };
  static int16_t rows[ROWS][COLUMNS], columns[COLUMNS][ROWS];
  const int64_t shape[] = {ROWS, 1, COLUMNS};
  for (int i = 0; i < ROWS; i++)
    for (int j = 0; j < COLUMNS; j++) rows[i][j] = columns[j][i] = (int16_t)rand();
  CHECK(!kedge_protect_same(k, "c", rows, "i2", 3, shape, KEDGE_ORDER_C));
  CHECK(!kedge_protect_same(k, "f", columns, "i2", 3, shape, KEDGE_ORDER_F));
  SAVE(1, KEDGE_REQUIRED) kedge_fields(k, &(kedge_field_t){"field", rows, "i2", 3, shape, .order = KEDGE_ORDER_C, .same = true}, 1);
  IS_SAVED;
  const char *c, *f, *field;
  CHECK(!kedge_saved_description(k, "c", &c) && !kedge_saved_description(k, "f", &f) && !kedge_saved_description(k, "field", &field));
  CHECK(!strcmp(c, field) && !strcmp(strstr(c, "same="), strstr(f, "same=")));
}

static int64_t a[3] = {1, 2, 3}, b[3] = {4, 5, 6};
static void both(void) { words("a", a, 3), words("b", b, 3); }

/* None of these saves may be committed, and each runs the routine twice. */
static void misuse(void) {
  int turns = 0;
  SAVE(1, KEDGE_REQUIRED) both();
  IS_SAVED;
  SAVE(2, KEDGE_REQUIRED) both(), both(), turns++;
  GIVES(KEDGE_EINVAL, "\"a\" is named twice");
  CHECK(turns == 2);
  SAVE(3, KEDGE_REQUIRED) words("a", a, 2 + turn);
  GIVES(KEDGE_EINVAL, "\"a\" differs between");
  SAVE(4, KEDGE_REQUIRED) turn ? (void)words("a", a, 3) : both();
  GIVES(KEDGE_EINVAL, "\"b\" differs between");
  SAVE(5, KEDGE_REQUIRED) turn ? both() : (void)words("a", a, 3);
  GIVES(KEDGE_EINVAL, "\"b\" differs between");
  SAVE(6, KEDGE_REQUIRED) kedge_fields(k, &(kedge_field_t){"turn", &turn, "i4", .order = KEDGE_ORDER_C, .same = true}, 1);
  GIVES(KEDGE_EINVAL, "\"turn\" differs between");
  SAVE(7, KEDGE_REQUIRED) words("a", NULL, 3);
  GIVES(KEDGE_EINVAL, "has no memory");
  SAVE(8, KEDGE_DEFERRED) both();
  GIVES(KEDGE_EINVAL, "cannot be deferred");
  for (int last = 0; last < 2; last++) {
    SAVE(9, KEDGE_REQUIRED) both(), turn == last ? kedge_cancel(k, "bad ice") : 0;
    GIVES(KEDGE_EINVAL, "bad ice");
    SAVE(9, KEDGE_REQUIRED) both(), turn == last ? kedge_skip(k, "thin ice") : 0;
    GIVES(KEDGE_SKIPPED, "thin ice");
    SAVE(9, KEDGE_REQUIRED) both(), turn == last ? kedge_wait(k, KEDGE_SAVED, -1, NULL) : 0;
    GIVES(KEDGE_EINVAL, "kedge_wait was called before");
    SAVE(9, KEDGE_REQUIRED) if (both(), turn == last) break;
    SAVE(10, KEDGE_REQUIRED) both();
    GIVES(KEDGE_EINVAL, "before that of step 9 had ended");
  }
  result = kedge_checkpoint(k, 11, KEDGE_REQUIRED);
  GIVES(KEDGE_EINVAL, "has fields");
  kedge_info_t newest;
  CHECK(!kedge_probe(k, &newest) && newest.step == 1);
  LOAD both();
  SAVE(12, KEDGE_REQUIRED) both();
  IS_SAVED;
  words("c", a, 3);
  SAVE(13, KEDGE_REQUIRED) both();
  GIVES(KEDGE_EINVAL, "\"c\" was named outside");
}

static void reopen(void) {
  kedge_close(k);
  CHECK(!kedge_open(&k, NULL));
}

/* A run that has not loaded all that was saved cannot push it out. */
static void unloaded(void) {
  SAVE(1, KEDGE_REQUIRED) both();
  IS_SAVED;
  SAVE(2, KEDGE_REQUIRED) if (words("a", a, 3), turn) break; else words("b", b, 3);
  CHECK(kedge_close(k) == KEDGE_EINVAL && !kedge_open(&k, NULL));
  kedge_info_t newest;
  CHECK(!kedge_probe(k, &newest) && newest.step == 1);
  LOAD both(), kedge_cancel(k, "no good");
  GIVES(KEDGE_EINVAL, "no good");
  SAVE(2, KEDGE_REQUIRED) both();
  GIVES(KEDGE_EUNSAFE, "could not restore");
  reopen();
  LOAD break;
  SAVE(2, KEDGE_REQUIRED) both();
  GIVES(KEDGE_EINVAL, "before the loop of kedge_loading had ended");
  CHECK(!kedge_loading(k, NULL, &result) && result == KEDGE_EINVAL);
  LOAD both(), words("c", a, 3);
  GIVES(KEDGE_EMISMATCH, "no field \"c\"");
  LOAD words("a", a, 3);
  SAVE(2, KEDGE_REQUIRED) both();
  GIVES(KEDGE_EUNSAFE, "has not restored \"b\"");
  reopen();
  LOAD words("a", a, 3);
  LOAD words("b", b, 3);
  SAVE(2, KEDGE_REQUIRED) both();
  IS_SAVED;
  reopen();
  LOAD kedge_drop(k, "b"), words("a", a, 3);
  SAVE(3, KEDGE_REQUIRED) words("a", a, 3);
  IS_SAVED;
}

static void note(const char *name, int *value) {
  char path[4096];
  bool loading = kedge_is_loading(k);
  CHECK(!(loading ? kedge_read_path : kedge_write_path)(k, name, path, sizeof path));
  FILE *file = fopen(path, loading ? "r" : "w");
  CHECK(file && (loading ? fscanf(file, "%d", value) : fprintf(file, "%d", *value)) > 0 && !fclose(file));
}

/* Files, from before the loop or inside it, and protected regions go with the fields. */
static void beside(void) {
  int before = 7, inside = 8, region = 9;
  CHECK(!kedge_protect(k, "region", &region, sizeof region));
  for (int step = 1; step <= 3; step++) {
    before++, inside++, region++, a[2]++;
    note("before", &before);
    SAVE(step, KEDGE_REQUIRED) note("inside", &inside), both();
    IS_SAVED;
  }
  SAVE(4, KEDGE_REQUIRED) if (both(), turn) note("late", &inside);
  GIVES(KEDGE_EINVAL, "only in the second run");
  before = inside = region = 0, a[2] = 0;
  LOAD note("inside", &inside), both(), note("before", &before);
  CHECK(!result && before == 10 && inside == 11 && region == 12 && a[2] == 6);
  SAVE(5, KEDGE_REQUIRED) words("region", a, 3);
  GIVES(KEDGE_EINVAL, "names both");
}

/* Has the test end the agent, and start another. */
static void lose_agent(void) { CHECK(puts("now") >= 0 && !fflush(stdout) && getchar() == '\n'); }

/* The agent dies between two fields of a save, and then of a load. */
static void orphan(void) {
  int64_t *first = map(), *second = map();
  for (int step = 1; step <= 2; step++) {
    fill(first, ROOM, step), fill(second, ROOM, step);
    SAVE(step, KEDGE_REQUIRED) {
      words("first", first, ROOM);
      if (turn && step == 2) lose_agent(), fill(first, ROOM, 0);
      words("second", second, ROOM);
    }
    if (!result) result = kedge_wait(k, KEDGE_DURABLE, -1, NULL);
    CHECK(result == (step == 1 ? KEDGE_OK : KEDGE_SKIPPED));
  }
  LOAD words("first", first, ROOM), lose_agent(), words("second", second, ROOM);
  CHECK(result == KEDGE_ENOAGENT);
  SAVE(3, KEDGE_REQUIRED) words("first", first, ROOM), words("second", second, ROOM);
  GIVES(KEDGE_EUNSAFE, "could not restore");
  reopen();
  LOAD words("first", first, ROOM), words("second", second, ROOM);
  CHECK(!result && is_filled(first, ROOM, 1) && is_filled(second, ROOM, 1));
}

int main(int argc, char **argv) {
  const char *names[] = {"moves", "strides", "sums", "misuse", "unloaded", "beside", "orphan"};
  void (*trials[])(void) = {moves, strides, sums, misuse, unloaded, beside, orphan};
  CHECK(argc == 2 && !kedge_open(&k, NULL));
  for (size_t i = 0; i < sizeof names / sizeof *names; i++)
    if (!strcmp(argv[1], names[i])) trials[i](), puts("passed");
  return kedge_close(k);
}
