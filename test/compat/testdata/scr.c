#include <fcntl.h>
#include <kedge_mpi.h>
#include <scr.h>
#include <unistd.h>

#include "scenario.h"

#define OK(call) EXPECT((call) == SCR_SUCCESS)
#define FAILS(call) EXPECT((call) != SCR_SUCCESS)

static char path[SCR_MAX_FILENAME], found[SCR_MAX_FILENAME];

static const char *file_of(const char *dataset, int owner) {
  static char name[2 * SCR_MAX_FILENAME];
  snprintf(name, sizeof name, "%s/sub dir/rank%d", dataset, owner);
  return name;
}

static int write_dataset(const char *dataset, int flags, int number, bool valid) {
  OK(SCR_Start_output(dataset, flags));
  OK(SCR_Route_file(file_of(dataset, rank), path));
  write_number(path, number + rank);
  return SCR_Complete_output(valid);
}

static bool have_restart(void) {
  int flag;
  OK(SCR_Have_restart(&flag, found));
  return flag;
}

static bool at_own_path(const char *dataset, int number) { return read_number(file_of(dataset, rank)) == number + rank; }

static bool is_cached(void) { return getenv("SCR_CACHE_BYPASS") != NULL; }

static void save_then_vote_against(void) {
  OK(SCR_Init());
  EXPECT(!have_restart());
  OK(write_dataset("first", SCR_FLAG_CHECKPOINT, 10, true));
  OK(write_dataset("both", SCR_FLAG_CHECKPOINT | SCR_FLAG_OUTPUT, 20, true));
  EXPECT(at_own_path("both", 20));
  OK(write_dataset("day 3: é", SCR_FLAG_CHECKPOINT, 30, true));
  EXPECT(at_own_path("day 3: é", 30) == !is_cached());
  OK(write_dataset("output", SCR_FLAG_OUTPUT, 40, true));
  EXPECT(at_own_path("output", 40));
  FAILS(write_dataset("invalid", SCR_FLAG_CHECKPOINT, 50, rank != size - 1));

  FAILS(SCR_Delete("day 3: é"));
  OK(SCR_Drop("both"));
  OK(SCR_Delete("output"));
  EXPECT(at_own_path("both", 20) && !at_own_path("output", 40));

  OK(SCR_Start_checkpoint());
  OK(SCR_Route_file(file_of("unwritten", rank), path));
  if (rank != 1) write_number(path, 0);
  FAILS(SCR_Complete_checkpoint(1));
}

static void restart_from_day_three(void) {
  OK(SCR_Init());
  EXPECT(have_restart() && !strcmp(found, "day 3: é"));
  OK(SCR_Start_restart(NULL));
  FAILS(SCR_Route_file("missing", path));
  OK(SCR_Route_file(file_of("./x/../day 3: é", rank), path));
  EXPECT(read_number(path) == 30 + rank);
  OK(SCR_Route_file(strrchr(file_of("", rank), '/') + 1, path));
  EXPECT(read_number(path) == 30 + rank);
  OK(SCR_Complete_restart(1));
  EXPECT(have_restart() && !strcmp(found, "day 3: é"));
}

static void ask_for_an_unknown_one(void) {
  int flag;
  OK(SCR_Init());
  FAILS(SCR_Current("unknown"));
  FAILS(SCR_Have_restart(&flag, NULL));
  FAILS(write_dataset("afresh", SCR_FLAG_CHECKPOINT, 0, true));
}

static void read_a_neighbours_file(void) {
  OK(SCR_Init());
  int neighbour = (rank + 1) % size;
  OK(SCR_Start_restart(found));
  bool routed = SCR_Route_file(file_of(found, neighbour), path) == SCR_SUCCESS;
  EXPECT(is_cached() ? !routed : routed && read_number(path) == 30 + neighbour);
  OK(SCR_Complete_restart(1));
  OK(write_dataset("last", SCR_FLAG_CHECKPOINT, 60, true));
  EXPECT(at_own_path("last", 60) == !is_cached());
  OK(SCR_Finalize());
  EXPECT(at_own_path("last", 60));
}

static int read_offered(void) {
  OK(SCR_Start_restart(found));
  OK(SCR_Route_file(file_of(found, rank), path));
  int number = read_number(path) - rank;
  OK(SCR_Complete_restart(1));
  return number;
}

/* It begins with whatever is offered, which holds 5. */
static void restart_within_a_run(void) {
  OK(SCR_Init());
  for (int phase = 0; phase < 2 && have_restart(); phase++) EXPECT(read_offered() == 5);
  for (int number = 10; number <= 30; number += 10) {
    char name[16];
    snprintf(name, sizeof name, "step%d", number);
    OK(write_dataset(name, SCR_FLAG_CHECKPOINT, number, true));
    OK(write_dataset("plot", SCR_FLAG_OUTPUT, 0, true));
    FAILS(write_dataset("invalid", SCR_FLAG_CHECKPOINT, 0, false));
    EXPECT(have_restart() && !strcmp(found, name));
    if (number != 20) EXPECT(read_offered() == number); /* to ask obliges it to nothing */
  }
  OK(SCR_Start_restart(NULL));
  FAILS(SCR_Complete_restart(0));
  FAILS(write_dataset("afresh", SCR_FLAG_CHECKPOINT, 0, true));
}

static int write_shared(const char *dataset) {
  OK(SCR_Start_output(dataset, SCR_FLAG_CHECKPOINT));
  OK(SCR_Route_file(dataset, path));
  int fd = open(path, O_WRONLY | O_CREAT, 0600);
  EXPECT(pwrite(fd, &rank, sizeof rank, rank * sizeof rank) == sizeof rank && close(fd) == 0);
  return SCR_Complete_output(1);
}

static void share_a_file(void) {
  OK(SCR_Init());
  have_restart();
  if (is_cached()) {
    FAILS(write_shared("shared1"));
    FAILS(write_shared("shared2"));
    OK(write_dataset("apart", SCR_FLAG_CHECKPOINT, 10, true));
  } else {
    OK(write_shared("shared1"));
    OK(write_shared("shared2"));
  }
  OK(SCR_Finalize());
}

static void restart_from_a_shared_file(void) {
  OK(SCR_Init());
  OK(SCR_Start_restart(found));
  EXPECT(!strcmp(found, "shared2"));
  OK(SCR_Route_file(found, path));
  FILE *file = fopen(path, "r");
  for (int i = 0, word; i < size; i++) EXPECT(file && fread(&word, sizeof word, 1, file) == 1 && word == i);
  OK(SCR_Complete_restart(1));
  OK(SCR_Finalize());
}

static void keep_two_in_the_prefix(void) {
  SCR_Config("SCR_PREFIX_SIZE=2");
  OK(SCR_Init());
  OK(write_dataset("both", SCR_FLAG_CHECKPOINT | SCR_FLAG_OUTPUT, 10, true));
  OK(write_dataset("a", SCR_FLAG_CHECKPOINT, 20, true));
  OK(write_dataset("b", SCR_FLAG_CHECKPOINT, 30, true));
  OK(write_dataset("plot", SCR_FLAG_OUTPUT, 40, true));
  FAILS(write_dataset("invalid", SCR_FLAG_CHECKPOINT, 0, false));
  EXPECT(at_own_path("a", 20));
  OK(write_dataset("c", SCR_FLAG_CHECKPOINT, 50, true));
  EXPECT(at_own_path("both", 10) && !at_own_path("a", 20) && at_own_path("b", 30) && at_own_path("plot", 40));
  for (int number = 60; number <= 80; number += 10) OK(write_dataset("c", SCR_FLAG_CHECKPOINT, number, true));
  EXPECT(!at_own_path("b", 30) && at_own_path("c", 80));
  OK(SCR_Finalize());
}

static bool is(const char *query, const char *wanted) {
  const char *value = SCR_Config(query);
  bool same = value && wanted ? !strcmp(value, wanted) : value == wanted;
  free((char *)value);
  return same;
}

static void configure(void) {
  SCR_Configf("SCR_CHECKPOINT_INTERVAL=%d", 2);
  SCR_Config("SCR_DEBUG=1");
  SCR_Config("SCR_DEBUG=");
  SCR_Config("CKPT=1 TYPE=XOR SET_SIZE=16");
  SCR_Config("SCR_JOB_NAME=\"a=b c\"");
  EXPECT(is("SCR_CHECKPOINT_INTERVAL", "2") && is("SCR_DEBUG", NULL) && is("CKPT=1 SET_SIZE", "16") &&
         is("SCR_JOB_NAME", "a=b c"));
  OK(SCR_Init());
  EXPECT(is("SCR_CHECKPOINT_INTERVAL", "3") && is("SCR_CACHE_BASE", "/ssd/42/42") && is("STORE=/ssd COUNT", "3"));
  for (int call = 1, flag; call <= 6; call++) {
    OK(SCR_Need_checkpoint(&flag));
    EXPECT(flag == (call % 3 == 0));
    OK(SCR_Should_exit(&flag));
    EXPECT(!flag);
  }
  FAILS(SCR_Complete_output(1));
  FAILS(SCR_Start_restart(found));
  OK(SCR_Route_file("as/it/is", path));
  EXPECT(!strcmp(path, "as/it/is"));
  OK(SCR_Finalize());
}

/* The job ends by itself only if `kedge halt` reaches it. */
static void run_until_halted(void) {
  OK(SCR_Init());
  int need = 0, stop = 0;
  OK(write_dataset("running", SCR_FLAG_CHECKPOINT, 0, true));
  while (!stop) {
    usleep(10000);
    OK(SCR_Need_checkpoint(&need));
    if (need) OK(write_dataset("halted", SCR_FLAG_CHECKPOINT, 0, true));
    OK(SCR_Should_exit(&stop));
  }
  EXPECT(need);
  OK(SCR_Finalize());
}

/* Its record had only the kind, the name and the keys. */
static void save_as_the_first_release(void) {
  kedge_t *k;
  char record[64], key[32];
  snprintf(key, sizeof key, "prefix/old/rank%d", rank);
  size_t bytes = 1 + snprintf(record, sizeof record, "held%cold%c%s", 0, 0, key);
  EXPECT(!kedge_open_mpi(&k, NULL, MPI_COMM_WORLD) && !kedge_protect(k, "scr1", record, bytes));
  EXPECT(!kedge_write_path(k, key, path, sizeof path));
  write_number(path, 70 + rank);
  EXPECT(!kedge_checkpoint(k, 7, KEDGE_REQUIRED) && !kedge_wait(k, KEDGE_DURABLE, -1, NULL) && !kedge_close(k));
}

static void restart_from_the_first_release(void) {
  char name[32];
  snprintf(name, sizeof name, "old/rank%d", rank);
  OK(SCR_Init());
  OK(SCR_Start_restart(found));
  OK(SCR_Route_file(name, path));
  EXPECT(!strcmp(found, "old") && read_number(path) == 70 + rank);
  OK(SCR_Complete_restart(1));
  OK(SCR_Finalize());
}

static void init_fails(void) {
  FAILS(SCR_Init());
  FAILS(SCR_Route_file("restart", path));
}

int main(int argc, char **argv) {
  static const struct scenario all[] = {SCENARIO(save_then_vote_against),
                                        SCENARIO(restart_from_day_three),
                                        SCENARIO(ask_for_an_unknown_one),
                                        SCENARIO(read_a_neighbours_file),
                                        SCENARIO(restart_within_a_run),
                                        SCENARIO(share_a_file),
                                        SCENARIO(restart_from_a_shared_file),
                                        SCENARIO(keep_two_in_the_prefix),
                                        SCENARIO(configure),
                                        SCENARIO(run_until_halted),
                                        SCENARIO(save_as_the_first_release),
                                        SCENARIO(restart_from_the_first_release),
                                        SCENARIO(init_fails),
                                        {0}};
  return play(all, argc, argv);
}
