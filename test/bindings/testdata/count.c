/* Prints how many times its job has run, or what went wrong. */
#include <kedge.h>
#include <stdio.h>

int main(void) {
  kedge_t *k;
  kedge_info_t from;
  if (kedge_open(&k, NULL) || kedge_restore(k, &from) < 0 || kedge_checkpoint(k, from.step + 1, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_SAVED, 120, NULL))
    puts(kedge_error(k));
  else
    printf("%d\n", (int)from.step + 1);
  kedge_close(k);
}
