/* Prints each step, which its script appends to the file history. In the first launch it hangs once step 3 is saved. */
#include <kedge.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

int main(void) {
  kedge_t *k;
  int step = 0;
  if (kedge_open(&k, NULL) || kedge_protect(k, "step", &step, sizeof step) || kedge_restore(k, NULL) < 0)
    return fputs(kedge_error(k), stderr), 1;
  for (int from = step; step < 6;) {
    printf("%d\n", ++step), fflush(stdout);
    struct stat info; /* the line has reached the file before the checkpoint */
    for (int i = 0; i < 6000 && !stat("history", &info) && info.st_size < 2 * (step - from); i++) usleep(10000);
    if (kedge_checkpoint(k, step, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_SAVED, 60, NULL)) return fputs(kedge_error(k), stderr), 1;
    if (step == 3) fclose(fopen("at-3", "w"));
    while (step == 3) pause();
  }
  return kedge_close(k) < 0;
}
