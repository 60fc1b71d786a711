/* Rank 1 appends each step to the protected outputs a and b. The first launch crashes in step 4. In the second, the disk is slow as a is cut back. */
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static char paths[2][4096];
static int launch, writes;
static void touch(const char *name) { fclose(fopen(name, "w")); }
static void await(const char *name) {
  while (access(name, F_OK)) usleep(5000);
}

int fsync(int fd) {
  if (launch == 2 && writes && !access("a.cut-1", F_OK)) touch("cutting"), await("at-4");
  return (int)syscall(SYS_fsync, fd);
}

int main(void) {
  kedge_t *k;
  int step = 0;
  launch = atoi(getenv("KEDGE_LAUNCH")), writes = atoi(getenv("KEDGE_RANK")) == 1;
  if (kedge_open(&k, NULL) || kedge_protect(k, "step", &step, sizeof step) || (writes && (kedge_output_path(k, "a", paths[0], 4096) || kedge_output_path(k, "b", paths[1], 4096))))
    return puts(kedge_error(k)), 1;
  int code = kedge_restore(k, NULL);
  if (launch == 2 && writes) touch("returned");
  if (code < 0) return puts(kedge_error(k)), 1;
  while (launch == 2) pause();
  FILE *out[2] = {0};
  while (step < 6) {
    step++;
    for (int i = 0; writes && i < 2; i++) {
      if (!out[i]) out[i] = fopen(paths[i], "a");
      fprintf(out[i], "%d\n", step), fflush(out[i]);
      if (getenv("REOPEN")) fclose(out[i]), out[i] = NULL;
    }
    if (writes && step == 4 && launch == 1) return 1;
    if (writes && step == 4) touch("at-4"), await("go-on");
    if (step % 3 == 0 && (kedge_checkpoint(k, step, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_SAVED, 60, NULL))) return puts(kedge_error(k)), 1;
  }
  return kedge_close(k) < 0;
}
