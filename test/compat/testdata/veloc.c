#include <veloc.h>

#include "scenario.h"

#define OK(call) EXPECT((call) == VELOC_SUCCESS)
#define FAILS(call) EXPECT((call) == VELOC_FAILURE)

enum { WORDS = 3 << 20 };
static int small, *large;

static void fill(int value) {
  small = value + rank;
  for (int i = 0; i < WORDS; i++) large[i] = small ^ i;
}

static bool large_holds(int value) {
  for (int i = 0; i < WORDS; i++)
    if (large[i] != ((value + rank) ^ i)) return false;
  return true;
}

static void init(void) {
  OK(VELOC_Init(MPI_COMM_WORLD, argument));
  large = calloc(WORDS, sizeof *large);
  OK(VELOC_Mem_protect(0, &small, 1, sizeof small));
  OK(VELOC_Mem_protect(-7, large, WORDS, sizeof *large));
}

static void save_five_and_free(void) {
  init();
  FAILS(VELOC_Restart_test("ocean", 0));
  fill(5);
  OK(VELOC_Checkpoint("ocean", 5));
  free(large);
  OK(VELOC_Finalize(1));
}

static void expect_five(void) {
  init();
  EXPECT(VELOC_Restart_test("ocean", 0) == 5 && VELOC_Restart_test("ocean", 9) == 5);
  OK(VELOC_Restart("ocean", 5));
  EXPECT(small == 5 + rank && large_holds(5));
  OK(VELOC_Finalize(0));
}

static void vote_against_six(void) {
  init();
  OK(VELOC_Restart("ocean", 5));
  fill(6);
  OK(VELOC_Checkpoint_begin("ocean", 6));
  OK(VELOC_Checkpoint_mem());
  VELOC_Checkpoint_end(rank != size - 1);
  FAILS(VELOC_Checkpoint_wait());
  FAILS(VELOC_Finalize(1));
}

static void start_afresh_after_asking_for_four(void) {
  init();
  FAILS(VELOC_Restart_test("ocean", 4));
  FAILS(VELOC_Checkpoint("ocean", 1));
  FAILS(VELOC_Finalize(0));
}

static void go_back_in_versions(void) {
  init();
  OK(VELOC_Restart("ocean", 5));
  OK(VELOC_Checkpoint("ocean", 5));
  FAILS(VELOC_Checkpoint("ocean", 1));
  FAILS(VELOC_Finalize(0));
}

static void start_afresh_unasked(void) {
  init();
  FAILS(VELOC_Checkpoint("ocean", 7));
  FAILS(VELOC_Finalize(0));
}

static void start_afresh_after_one_rank_has_no_room(void) {
  init();
  if (rank == 1) OK(VELOC_Mem_protect(-7, large, 1, 1));
  FAILS(VELOC_Restart("ocean", 5));
  FAILS(VELOC_Checkpoint("ocean", 1));
  FAILS(VELOC_Finalize(0));
}

static void start_afresh_after_asking_for_ice(void) {
  init();
  FAILS(VELOC_Restart_test("ice", 0));
  FAILS(VELOC_Checkpoint("ocean", 1));
  FAILS(VELOC_Finalize(0));
}

/* The name of the config file says whether it is a file or regions. */
static int write_history(int version) {
  if (strcmp(argument, "file")) return VELOC_Checkpoint("history", version);
  char name[32], path[VELOC_MAX_NAME];
  snprintf(name, sizeof name, "history.%d", rank);
  OK(VELOC_Checkpoint_begin("history", version));
  OK(VELOC_Route_file(name, path));
  write_number(path, version);
  return VELOC_Checkpoint_end(1);
}

static void save_history_ahead(void) {
  init();
  OK(write_history(3));
  OK(VELOC_Checkpoint("ocean", 100));
  OK(write_history(4));
  OK(write_history(5));
  OK(VELOC_Finalize(0));
}

static void save_long_history_ahead(void) {
  init();
  for (int version = 1; version <= 3; version++) OK(write_history(version));
  OK(VELOC_Checkpoint("ocean", 100));
  OK(write_history(4));
  OK(write_history(5));
  OK(VELOC_Finalize(0));
}

static void redo_history(void) {
  init();
  OK(VELOC_Restart("ocean", 100));
  FAILS(write_history(1));
  OK(write_history(4));
  VELOC_Finalize(0);
}

static void misuse(void) {
  char path[VELOC_MAX_NAME], too_long[200];
  FAILS(VELOC_Checkpoint("ocean", 1));
  FAILS(VELOC_Finalize(0));
  init();
  FAILS(VELOC_Init(MPI_COMM_WORLD, ""));
  snprintf(too_long, sizeof too_long, "%0199d", 1);
  FAILS(VELOC_Checkpoint(too_long, 1));
  FAILS(VELOC_Checkpoint("a/b", 1));
  FAILS(VELOC_Checkpoint(NULL, 1));
  FAILS(VELOC_Checkpoint("ocean", -1));
  FAILS(VELOC_Checkpoint_mem());
  FAILS(VELOC_Checkpoint_end(1));
  FAILS(VELOC_Route_file("x", path));
  FAILS(VELOC_Restart("nothing", 1));
  FAILS(VELOC_Mem_protect(1, &small, (size_t)-1, 8));
  FAILS(VELOC_Mem_unprotect(99));
  OK(VELOC_Finalize(1));
}

static void save_three_names(void) {
  static int ice;
  char path[VELOC_MAX_NAME];
  init();
  OK(VELOC_Region_protect(0, &ice, 1, sizeof ice, "ice"));
  for (int version = 1; version <= 2; version++) {
    OK(VELOC_Checkpoint_begin("log", 30 + version));
    OK(VELOC_Route_file("written.dat", path));
    write_number(path, 30 + version + rank);
    OK(VELOC_Checkpoint_end(1));

    fill(10 + version);
    OK(VELOC_Checkpoint_begin("ocean", 10 + version));
    OK(VELOC_Checkpoint_selective(VELOC_CKPT_REST, (int[]){0}, 1));
    fill(0); /* the regions were taken by the call above */
    OK(VELOC_Checkpoint_end(1));

    ice = 20 + version + rank;
    OK(VELOC_Checkpoint("ice", 20 + version));
  }
  OK(VELOC_Finalize(1));
}

/* A run that knows nothing of the other names must keep them too. */
static void save_ice_alone(void) {
  init();
  OK(VELOC_Restart("ice", 22));
  fill(23);
  OK(VELOC_Mem_unprotect(-7));
  OK(VELOC_Checkpoint("ice", 23));
  OK(VELOC_Checkpoint_wait());
  OK(VELOC_Checkpoint_finished());
  OK(VELOC_Finalize(0));
}

static void expect_three_names(void) {
  char path[VELOC_MAX_NAME];
  init();
  EXPECT(VELOC_Restart_test("ocean", 0) == 12 && VELOC_Restart_test("ice", 0) == 23 && VELOC_Restart_test("log", 0) == 32);
  OK(VELOC_Restart("ice", 23));
  EXPECT(small == 23 + rank);

  OK(VELOC_Restart_begin("ocean", 12));
  EXPECT(VELOC_Recover_size(-7) == WORDS * sizeof *large && VELOC_Recover_size(0) == 0);
  OK(VELOC_Recover_selective(VELOC_RECOVER_SOME, (int[]){0}, 1));
  EXPECT(!large_holds(12));
  if (rank > 0) OK(VELOC_Recover_mem()); /* not collective */
  EXPECT(large_holds(12) == (rank > 0) && small == 23 + rank);
  OK(VELOC_Restart_end(1));

  OK(VELOC_Restart_begin("log", 32));
  OK(VELOC_Route_file("another-name.dat", path));
  EXPECT(read_number(path) == 32 + rank);
  OK(VELOC_Restart_end(1));
  OK(VELOC_Finalize(0));
}

static void vote_against(const char *name, int version) {
  OK(VELOC_Checkpoint_begin(name, version));
  OK(VELOC_Checkpoint_mem());
  VELOC_Checkpoint_end(rank != size - 1);
}

static void lose_one_name(void) {
  init();
  OK(VELOC_Checkpoint("ocean", 1));
  vote_against("ocean", 2);
  OK(VELOC_Checkpoint("ice", 2));
  FAILS(VELOC_Checkpoint_wait());
  OK(VELOC_Checkpoint("ocean", 3));
  OK(VELOC_Checkpoint_wait());
  vote_against("ocean", 4);
  OK(VELOC_Checkpoint("ice", 4));
  FAILS(VELOC_Checkpoint_wait());
  FAILS(VELOC_Finalize(1));
}

static void alone(void) {
  OK(VELOC_Init_single(100 + rank, ""));
  OK(VELOC_Mem_protect(0, &small, 1, sizeof small));
  int version = VELOC_Restart_test("alone", 0);
  if (version > 0) OK(VELOC_Restart("alone", version));
  EXPECT(small == atoi(argument));
  small++;
  OK(VELOC_Checkpoint("alone", small));
  OK(VELOC_Finalize(0));
}

static void swap_and_overlap(void) {
  int pair[2] = {1, 2};
  OK(VELOC_Init(MPI_COMM_WORLD, ""));
  for (int first = 0; first < 2; first++) {
    OK(VELOC_Mem_protect(0, &pair[first], 1, sizeof *pair));
    OK(VELOC_Mem_protect(1, &pair[!first], 1, sizeof *pair));
    OK(VELOC_Checkpoint("pair", first));
  }
  OK(VELOC_Mem_protect(2, pair, 2, sizeof *pair));
  OK(VELOC_Checkpoint("pair", 2));
  pair[0] = pair[1] = 0;
  OK(VELOC_Restart("pair", 2));
  EXPECT(pair[0] == 1 && pair[1] == 2);
  OK(VELOC_Finalize(1));
}

static void init_with_no_regions(void) { OK(VELOC_Init(MPI_COMM_WORLD, "config")); }

static const char *original(const char *stem) {
  static char name[64];
  snprintf(name, sizeof name, "%s.%d", stem, rank);
  return name;
}

static int write_file(const char *stem, int version, bool valid) {
  char path[VELOC_MAX_NAME];
  OK(VELOC_Checkpoint_begin("heat", version));
  OK(VELOC_Route_file(original(stem), path));
  write_number(path, version);
  VELOC_Checkpoint_end(valid);
  return VELOC_Checkpoint_wait();
}

/* Returns the number in the file. */
static int restart_file(int version, bool valid) {
  char path[VELOC_MAX_NAME];
  OK(VELOC_Restart_begin("heat", version));
  OK(VELOC_Route_file("any", path));
  int number = read_number(path);
  VELOC_Restart_end(valid);
  return number;
}

static void leave_files(void) {
  init_with_no_regions();
  OK(write_file("first", 1, true));
  OK(write_file("latest", 2, true));
  EXPECT(read_number(original("first")) == 1 && read_number(original("latest")) == 2);
  FAILS(write_file("latest", 3, rank != 1));
  EXPECT(read_number(original("latest")) == 2);
  OK(write_file("latest", 4, true));
  OK(VELOC_Finalize(1));
  EXPECT(read_number(original("latest")) == 4);
}

/* The argument is the version that it must find. It exits without waiting. */
static void take_one_more_file(void) {
  init_with_no_regions();
  int version = VELOC_Restart_test("heat", 0);
  EXPECT(version == atoi(argument));
  EXPECT(restart_file(version, true) == read_number(original("latest")));
  char path[VELOC_MAX_NAME];
  OK(VELOC_Checkpoint_begin("heat", version + 1));
  OK(VELOC_Route_file(original("latest"), path));
  write_number(path, version + 1);
  OK(VELOC_Checkpoint_end(1));
}

static void reject_five(void) {
  init_with_no_regions();
  restart_file(5, rank != 1);
  int version = VELOC_Restart_test("heat", 4);
  EXPECT(version == (getenv("KEDGE_PAST_DURABLE") ? 4 : VELOC_FAILURE));
  if (version > 0) EXPECT(restart_file(version, true) == (rank ? 4 : 99)); /* the user has edited the first rank's file */
  if (version < 0) FAILS(write_file("latest", 1, true));
  VELOC_Finalize(1);
  EXPECT(read_number(original("latest")) == 5);
}

static void name_five(void) {
  init_with_no_regions();
  EXPECT(VELOC_Restart_test("heat", 0) == 4);
  EXPECT(restart_file(5, true) == 5);
  OK(VELOC_Finalize(1));
}

static void take_over_regions(void) {
  init_with_no_regions();
  OK(VELOC_Mem_protect(3, &small, 1, sizeof small));
  EXPECT(VELOC_Restart_test("ocean", 0) == 500);
  OK(VELOC_Restart("ocean", 500));
  EXPECT(small == 500 + rank);
  OK(VELOC_Checkpoint("ocean", 501));
  OK(VELOC_Finalize(0));
}

static void init_fails(void) { FAILS(VELOC_Init(MPI_COMM_WORLD, argument)); }

int main(int argc, char **argv) {
  static const struct scenario all[] = {SCENARIO(save_five_and_free),
                                        SCENARIO(expect_five),
                                        SCENARIO(vote_against_six),
                                        SCENARIO(start_afresh_after_asking_for_four),
                                        SCENARIO(start_afresh_after_one_rank_has_no_room),
                                        SCENARIO(start_afresh_after_asking_for_ice),
                                        SCENARIO(save_history_ahead),
                                        SCENARIO(save_long_history_ahead),
                                        SCENARIO(redo_history),
                                        SCENARIO(misuse),
                                        SCENARIO(save_three_names),
                                        SCENARIO(save_ice_alone),
                                        SCENARIO(expect_three_names),
                                        SCENARIO(lose_one_name),
                                        SCENARIO(alone),
                                        SCENARIO(swap_and_overlap),
                                        SCENARIO(start_afresh_unasked),
                                        SCENARIO(go_back_in_versions),
                                        SCENARIO(leave_files),
                                        SCENARIO(take_one_more_file),
                                        SCENARIO(reject_five),
                                        SCENARIO(name_five),
                                        SCENARIO(take_over_regions),
                                        SCENARIO(init_fails),
                                        {0}};
  return play(all, argc, argv);
}
