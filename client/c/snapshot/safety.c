/* Decides whether write protection can be trusted. A device writes to pinned
 * pages without a fault, and the kernel does not report every pin. But a pin
 * needs a descriptor or a mapping, so all of those must be of harmless kinds. */
#include "private.h"

#include <dirent.h>
#include <sys/socket.h>
#include <sys/sysmacros.h>

static bool starts_with(const char *text, const char *prefix) { return !strncmp(text, prefix, strlen(prefix)); }

static bool starts_with_any(const char *text, const char *const *prefixes) {
  while (*prefixes && !starts_with(text, *prefixes)) prefixes++;
  return *prefixes;
}

static bool doubt(char why[REASON_BYTES], const char *what) {
  snprintf(why, REASON_BYTES, "the process uses %.120s, which may write to memory without a page fault", what);
  return false;
}

static bool unreadable(char why[REASON_BYTES], const char *path) {
  snprintf(why, REASON_BYTES, "%s cannot be read (%s)", path, strerror(errno));
  return false;
}

static bool is_harmless_socket(int fd) {
  int domain = 0;
  getsockopt(fd, SOL_SOCKET, SO_DOMAIN, &domain, &(socklen_t){sizeof domain});
  return domain == AF_UNIX || domain == AF_INET || domain == AF_INET6 || domain == AF_NETLINK;
}

static bool is_harmless_kind(int fd) {
  struct stat info;
  if (fstat(fd, &info)) return errno == EBADF;
  unsigned driver = major(info.st_rdev); /* null, zero and random; terminals; pseudo-terminals */
  if (S_ISCHR(info.st_mode)) return driver == 1 || driver == 4 || driver == 5 || (driver >= 136 && driver <= 143);
  return S_ISDIR(info.st_mode) || S_ISFIFO(info.st_mode);
}

static bool is_harmless_name(const char *name) {
  static const char *const known[] = {"anon_inode:[eventfd]", "anon_inode:[eventpoll]", "anon_inode:[timerfd]", "anon_inode:[signalfd]",
                                      "anon_inode:[pidfd]", "anon_inode:[userfaultfd]", "anon_inode:inotify", "pidfd:",
                                      "/dev/shm/", "/dev/zero", "/dev/hugepages/", "/dev/mqueue/", "/dev/userfaultfd", NULL};
  static const char *const devices[] = {"/dev/", "/[", "/dmabuf:", "/sys/bus/", "/sys/devices/pci", NULL};
  return starts_with_any(name, known) || (*name == '/' && !starts_with_any(name, devices));
}

static bool check_descriptors(char why[REASON_BYTES]) {
  DIR *fds = opendir("/proc/self/fd");
  if (!fds) return unreadable(why, "/proc/self/fd");
  bool safe = true;
  for (struct dirent *e; safe && (e = readdir(fds));) {
    char name[256] = "";
    if (*e->d_name == '.' || is_harmless_socket(atoi(e->d_name))) continue;
    /* The name comes first, since to stat an ordinary file can mean waiting for its server. */
    if (readlinkat(dirfd(fds), e->d_name, name, sizeof name - 1) > 0 && !is_harmless_name(name) && !is_harmless_kind(atoi(e->d_name)))
      safe = doubt(why, name);
  }
  closedir(fds);
  return safe;
}

static bool check_pins(char why[REASON_BYTES]) {
  FILE *status = fopen("/proc/self/status", "re");
  if (!status) return unreadable(why, "/proc/self/status");
  char line[256];
  while (fgets(line, sizeof line, status) && !starts_with(line, "VmPin:")) continue;
  fclose(status);
  return !starts_with(line, "VmPin:") || !atol(line + strlen("VmPin:")) || doubt(why, "pinned memory");
}

/* A line is: start-end permissions offset device inode name. */
static bool check_mapping(char *line, struct range **ranges, size_t *count, char why[REASON_BYTES]) {
  struct range r;
  char *at;
  r.start = strtoull(line, &at, 16);
  r.end = strtoull(at + 1, &at, 16);
  bool is_private = starts_with(at, " rw") && at[4] == 'p';
  for (int field = 0; field < 4; field++) at += 1 + strcspn(at + 1, " \n");
  char *name = at + strspn(at, " ");
  name[strcspn(name, "\n")] = 0;
  if (*name && *name != '[') return is_harmless_name(name) || doubt(why, name);
  bool is_anonymous = !*name || starts_with(name, "[heap]") || starts_with(name, "[anon:");
  bool is_our_stack = (uintptr_t)__builtin_frame_address(0) - r.start < r.end - r.start;
  return !is_private || !is_anonymous || is_our_stack || kdg_add_range(ranges, count, r) || unreadable(why, "/proc/self/maps");
}

/* Also lists the private anonymous memory, the only kind that no other process
 * or file can change. The caller frees the list. */
bool kdg_cow_is_safe(struct range **private_memory, size_t *count, char why[REASON_BYTES]) {
  if (!check_descriptors(why) || !check_pins(why)) return false;
  int pagemap = open(PAGEMAP, O_RDONLY | O_CLOEXEC);
  if (pagemap < 0) return unreadable(why, PAGEMAP);
  kdg_close(&pagemap);
  FILE *maps = fopen("/proc/self/maps", "re");
  if (!maps) return unreadable(why, "/proc/self/maps");
  char *line = NULL;
  size_t capacity = 0;
  bool safe = true;
  while (safe && getline(&line, &capacity, maps) > 0) safe = check_mapping(line, private_memory, count, why);
  if (safe && !feof(maps)) safe = unreadable(why, "/proc/self/maps");
  free(line);
  fclose(maps);
  return safe;
}
