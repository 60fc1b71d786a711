/* stepwise N [GATE]: restores, appends two steps to an output by its path, saves the first, and closes.
 * Just before the library's Nth change to a directory, it makes the file "frozen" and waits for "thawed". With GATE, it makes that file
 * after its save, and waits until that has gone. It must be linked with -rdynamic. */
#include <fcntl.h>
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int changes_left;
static char path[4096];

static void before_change(void) {
  if (--changes_left) return;
  fclose(fopen("frozen", "w"));
  while (access("thawed", F_OK)) usleep(1000);
}

int mkdir(const char *name, mode_t mode) { return before_change(), syscall(SYS_mkdirat, AT_FDCWD, name, mode); }
int rmdir(const char *name) { return before_change(), syscall(SYS_unlinkat, AT_FDCWD, name, AT_REMOVEDIR); }
int unlink(const char *name) { return before_change(), syscall(SYS_unlinkat, AT_FDCWD, name, 0); }
int symlink(const char *to, const char *name) { return before_change(), syscall(SYS_symlinkat, to, AT_FDCWD, name); }
int rename(const char *from, const char *to) { return before_change(), syscall(SYS_renameat2, AT_FDCWD, from, AT_FDCWD, to, 0); }

static void append(int step) {
  FILE *out = fopen(path, "a");
  if (out) fprintf(out, "%d\n", step), fclose(out);
}

int main(int argc, char **argv) {
  kedge_t *k;
  int step = 0;
  changes_left = atoi(argv[1]);
  int failed = kedge_open(&k, NULL) || kedge_probe(k, NULL) < 0; /* so that any run which starts from now on is a later one */
  failed = failed || kedge_protect(k, "step", &step, sizeof step) || kedge_output_path(k, "history", path, sizeof path) || kedge_restore(k, NULL) < 0;
  if (!failed) append(++step);
  failed = failed || kedge_checkpoint(k, step, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_SAVED, 60, NULL);
  if (failed) fprintf(stderr, "%s\n", kedge_error(k));
  if (argc > 2)
    for (fclose(fopen(argv[2], "w")); !access(argv[2], F_OK);) usleep(1000);
  append(++step); /* even if it has been replaced */
  printf("%d\n", step);
  return getenv("NO_CLOSE") ? failed : kedge_close(k) < 0 || failed;
}
