/* Saves 20 steps, while a thread keeps locking the output's stream, and opens another file before it lets go. */
#include <kedge.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

static void *write_rows(void *out) {
  for (;; usleep(2000)) {
    flockfile(out);
    fputs("row\n", out), usleep(10000), fclose(fopen("/dev/null", "r"));
    funlockfile(out);
  }
  return NULL;
}

int main(void) {
  kedge_t *k;
  pthread_t thread;
  char path[4096];
  if (kedge_open(&k, NULL) || kedge_output_path(k, "rows", path, sizeof path) || kedge_restore(k, NULL) < 0) return puts(kedge_error(k)), 1;
  pthread_create(&thread, NULL, write_rows, fopen(path, "a"));
  for (int step = 1; step <= 20; step++) {
    alarm(100);
    if (kedge_checkpoint(k, step, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_SAVED, 60, NULL)) return puts(kedge_error(k)), 1;
  }
  _exit(kedge_close(k) < 0);
}
