/* Preloaded, it makes a process pause after each mkdir, as one on a busy machine may. */
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

int mkdir(const char *path, mode_t mode) {
  int result = mkdirat(AT_FDCWD, path, mode);
  if (!result) usleep(10000);
  return result;
}
