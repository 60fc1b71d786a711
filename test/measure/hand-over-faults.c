/* The model of hand-over-faults.py. Its ranks share a global array, and meet at each step in a mapped file. Rank 0 appends to the
 * output "rows", and notes each step in "trace". It ends at the step in the file "last".
 * Arguments: the cells, the seconds of set-up, and the steps between pins. With 0 cells it is a watched program of one rank. */
#include <fcntl.h>
#include <kedge.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static struct { atomic_long arrived, stop_at; } *shared;
static long rank, size, met;

static uint64_t cell(uint64_t i, long step) { return i = (i + 1) * 0x9e3779b97f4a7c15 + step, (i ^ i >> 31) * 0x9e3779b97f4a7c15; }

static void meet(void) {
  for (shared->arrived++, met += size; shared->arrived < met;) usleep(3000);
}

static void note(const char *what, long step) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  int trace = open("trace", O_CREAT | O_WRONLY | O_APPEND, 0600);
  dprintf(trace, "%.3f %s %s %ld\n", now.tv_sec + now.tv_nsec / 1e9, getenv("ALLOCATION"), what, step);
  close(trace);
}

static int is_last(long step) {
  long last = 0;
  FILE *file = fopen("last", "r");
  if (!file) return 0;
  int found = fscanf(file, "%ld", &last);
  fclose(file);
  return found == 1 && step >= last;
}

static int write_sets(void) {
  long step = atol(getenv("KEDGE_RESTORED_STEP"));
  char name[64];
  uint64_t state;
  sprintf(name, "set.%ld", step);
  FILE *set = fopen(name, "r");
  if (step && (!set || fread(&state, 8, 1, set) != 1 || state != cell(0, step))) return note("wrong", step), 1;
  if (set) fclose(set);
  for (note("restored", step); !is_last(step);) {
    usleep(50000), note("step", ++step);
    FILE *rows = fopen("rows", "a");
    fprintf(rows, "%ld row\n", step), fclose(rows);
    if (step % 20 && !is_last(step)) continue;
    sprintf(name, "set.%ld", step), state = cell(0, step);
    set = fopen(name, "w"), fwrite(&state, 8, 1, set), fclose(set);
  }
  return note("finished", step), 0;
}

static int fail(kedge_t *k) { return fprintf(stderr, "rank %ld: %s\n", rank, kedge_error(k)), 1; }

int main(int argc, char **argv) {
  int64_t all = atol(argv[1]), pin_every = atol(argv[3]);
  usleep(atof(argv[2]) * 1e6);
  if (!all) return write_sets();
  rank = atol(getenv("KEDGE_RANK")), size = atol(getenv("KEDGE_SIZE"));
  char path[4096];
  sprintf(path, "../meet.%s", getenv("KEDGE_RUN"));
  int fd = open(path, O_CREAT | O_RDWR, 0600);
  if (ftruncate(fd, sizeof *shared)) return 1;
  shared = mmap(NULL, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);

  int64_t own = all / size, first = own * rank;
  uint64_t *u = malloc(own * 8);
  kedge_t *k;
  kedge_info_t from = {0};
  for (long i = 0; i < own; i++) u[i] = cell(first + i, 0);
  if (kedge_open(&k, NULL) || kedge_protect_block(k, "u", u, "u8", 1, &own, KEDGE_ORDER_C, &(kedge_block_t){.global_shape = &all, .offset = &first}) ||
      (!rank && kedge_output_path(k, "rows", path, sizeof path)) || kedge_restore(k, &from) < 0) return fail(k);
  long step = from.step;
  for (long i = 0; i < own; i++)
    if (u[i] != cell(first + i, step)) return note("wrong", step), 1;
  FILE *rows = rank ? NULL : fopen(path, "a");
  if (!rank) note("restored", step), shared->stop_at = is_last(step) ? step : -1;
  for (meet(); shared->stop_at != step;) {
    unsigned advice = 0;
    usleep(50000), step++, kedge_advise(k, &advice);
    if (!rank) note("step", step), fprintf(rows, "%ld row\n", step), fflush(rows);
    if (!rank && (advice & KEDGE_STOP_NOW || is_last(step))) shared->stop_at = step;
    meet();
    unsigned flags = (pin_every && step % pin_every == 0 ? KEDGE_PIN : 0) | (shared->stop_at == step ? KEDGE_REQUIRED : 0);
    if (step % 20 && !flags) continue;
    for (long i = 0; i < own; i++) u[i] = cell(first + i, step);
    if (kedge_checkpoint(k, step, flags) < 0) return fail(k);
  }
  if (kedge_close(k)) return 1;
  if (!rank) note(is_last(step) ? "finished" : "stopped", step);
  return 0;
}
