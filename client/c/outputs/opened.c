/* Finds the descriptors that the program and its scripts have for a file. Even from the I/O thread, "self" has the program's. */
#include "../base/base.h"
#include "rewind.h"

#include <dirent.h>
#include <inttypes.h>
#include <sys/wait.h>

static bool is_opened_so(const char *process, const char *fd, enum opened how) {
  char path[PATH_MAX];
  unsigned flags = 0;
  if (how == OPEN_AT_ALL) return true;
  snprintf(path, sizeof path, "/proc/%s/fdinfo/%s", process, fd);
  FILE *info = fopen(path, "re");
  bool writes = info && fscanf(info, "pos: %*s flags: %o", &flags) == 1 && (flags & O_ACCMODE) != O_RDONLY;
  if (info) fclose(info);
  return writes && (how == OPEN_TO_OVERWRITE ? !(flags & O_APPEND) : how != OPEN_UNTIL_EXEC || flags & O_CLOEXEC);
}

static DIR *list_descriptors(const char *process) {
  char path[PATH_MAX];
  snprintf(path, sizeof path, "/proc/%s/fd", process);
  return opendir(path);
}

/* Returns the next descriptor's number, or NULL. */
static const char *next_descriptor(DIR *fds, char real[PATH_MAX]) {
  const struct dirent *e = fds ? readdir(fds) : NULL;
  ssize_t bytes = e ? readlinkat(dirfd(fds), e->d_name, real, PATH_MAX - 1) : 0;
  real[bytes < 0 ? 0 : bytes] = 0;
  return e ? e->d_name : NULL;
}

static bool is_open_in(const char *process, const char *real, enum opened how) {
  char name[PATH_MAX];
  DIR *fds = list_descriptors(process);
  bool open = false;
  for (const char *fd; !open && (fd = next_descriptor(fds, name));) open = !strcmp(name, real) && is_opened_so(process, fd, how);
  if (fds) closedir(fds);
  return open;
}

bool kdg_is_open_here(const char *real, enum opened how) { return is_open_in("self", real, how); }

bool kdg_is_open_in_sight(const char *real) {
  DIR *processes = opendir("/proc");
  bool found = false;
  for (const struct dirent *e; processes && !found && (e = readdir(processes));) found = atoi(e->d_name) && is_open_in(e->d_name, real, OPEN_TO_WRITE);
  if (processes) closedir(processes);
  return found;
}

void kdg_visit_descriptors(void (*visit)(void *context, const char *real, int fd), void *context) {
  char name[PATH_MAX];
  DIR *fds = list_descriptors("self");
  for (const char *fd; (fd = next_descriptor(fds, name));) visit(context, name, atoi(fd));
  if (fds) closedir(fds);
}

int64_t kdg_process_status(pid_t pid, const char *field) {
  char path[64], line[256];
  int64_t value = -1;
  snprintf(path, sizeof path, "/proc/%d/status", pid);
  FILE *status = fopen(path, "re");
  while (status && value < 0 && fgets(line, sizeof line, status))
    if (!strncmp(line, field, strlen(field))) value = atoll(line + strlen(field));
  if (status) fclose(status);
  return value;
}

static void list_written(const char *process, struct items *written) {
  char name[PATH_MAX];
  DIR *fds = list_descriptors(process);
  for (const char *fd; (fd = next_descriptor(fds, name));)
    if (*name == '/' && !kdg_find(written, name) && is_opened_so(process, fd, OPEN_TO_WRITE)) kdg_add(written, name);
  if (fds) closedir(fds);
}

static bool has_child(void) { return !waitid(P_ALL, 0, &(siginfo_t){0}, WEXITED | WNOHANG | WNOWAIT); }

static bool is_descendant(pid_t pid) {
  while (pid > 0 && (pid = (pid_t)kdg_process_status(pid, "PPid:")) != getpid()) continue;
  return pid > 0;
}

static bool prints_to(const char *process, const char *real) {
  char path[PATH_MAX], name[PATH_MAX] = "";
  snprintf(path, sizeof path, "/proc/%s/fd/1", process);
  return readlink(path, name, sizeof name - 1) > 0 && !strcmp(name, real);
}

bool kdg_is_printed_to(const char *place) {
  struct stat file, printed;
  bool same = false;
  for (int fd = STDOUT_FILENO; fd <= STDERR_FILENO; fd++)
    same |= !fstat(fd, &printed) && !stat(place, &file) && file.st_dev == printed.st_dev && file.st_ino == printed.st_ino;
  return same;
}

/* The flag says that a process has only been forked. One that is between two programs has no arguments. */
static bool has_run_a_program(const char *process) {
  enum { PF_FORKNOEXEC = 0x40 };
  char path[PATH_MAX], line[512] = "";
  unsigned flags = PF_FORKNOEXEC;
  snprintf(path, sizeof path, "/proc/%s/stat", process);
  int fd = open(path, O_RDONLY | O_CLOEXEC);
  if (read(fd, line, sizeof line - 1) > 0 && strrchr(line, ')')) sscanf(strrchr(line, ')'), ") %*c %*d %*d %*d %*d %*d %u", &flags);
  kdg_close(&fd);
  snprintf(path, sizeof path, "/proc/%s/cmdline", process);
  bool has = !(flags & PF_FORKNOEXEC) && read(fd = open(path, O_RDONLY | O_CLOEXEC), line, 1) == 1;
  kdg_close(&fd);
  return has;
}

/* A descriptor that outlives an exec may be one that the child has inherited, and never uses. A shell keeps copies of those that it prints to. */
bool kdg_is_open_in_child(const char *real) {
  if (!has_child() || prints_to("self", real)) return false;
  DIR *processes = opendir("/proc");
  bool found = false, printed = kdg_is_printed_to(real);
  for (const struct dirent *e; processes && !found && (e = readdir(processes));)
    found = is_descendant(atoi(e->d_name)) && (prints_to(e->d_name, real) || (!printed && has_run_a_program(e->d_name) && is_open_in(e->d_name, real, OPEN_UNTIL_EXEC)));
  if (processes) closedir(processes);
  return found;
}

static bool reads_own_pipe(const char *process) {
  char path[PATH_MAX], its[64] = "", ours[64] = "";
  snprintf(path, sizeof path, "/proc/%s/fd/0", process);
  return readlink(path, its, sizeof its - 1) > 0 && !strncmp(its, "pipe:", 5) && (readlink("/proc/self/fd/0", ours, sizeof ours - 1) < 0 || strcmp(its, ours));
}

/* popen returns a moment before its shell has its arguments, and long before that has opened the file. */
static bool is_told_to_write(const char *process, const char *real, int64_t deadline) {
  char path[PATH_MAX], words[2 * PATH_MAX];
  ssize_t bytes;
  snprintf(path, sizeof path, "/proc/%s/cmdline", process);
  do {
    int fd = open(path, O_RDONLY | O_CLOEXEC);
    if (!(bytes = read(fd, words, sizeof words))) usleep(100);
    kdg_close(&fd);
  } while (!bytes && kdg_now() < deadline && reads_own_pipe(process));
  const char *at = bytes > 0 ? memmem(words, (size_t)bytes, real, strlen(real)) : NULL;
  while (at && at > words && memchr(" '\"", at[-1], 3)) at--;
  return at && at > words && at[-1] == '>';
}

static const struct item *find_filtered(const char *process, const struct items *files, int64_t deadline) {
  char path[PATH_MAX], child[16];
  snprintf(path, sizeof path, "/proc/%s/task", process);
  DIR *threads = opendir(path);
  const struct item *found = NULL;
  for (const struct dirent *e; threads && !found && (e = readdir(threads));) {
    snprintf(path, sizeof path, "/proc/%s/task/%s/children", process, e->d_name);
    FILE *children = fopen(path, "re");
    while (children && !found && fscanf(children, "%15s", child) == 1) {
      for (size_t i = reads_own_pipe(child) ? files->count : 0; !found && i--;) {
        const char *real = files->at[i].name;
        if (is_told_to_write(child, real, deadline) || (prints_to(child, real) && !prints_to("self", real))) found = &files->at[i];
      }
      if (!found) found = find_filtered(child, files, deadline);
    }
    if (children) fclose(children);
  }
  if (threads) closedir(threads);
  return found;
}

const struct item *kdg_find_piped(const struct items *files) { return has_child() ? find_filtered("self", files, kdg_after(SECOND / 10)) : NULL; }

/* It is read only once, since a launcher has many descriptors and a rank may have many outputs. */
static struct items written_by_ancestors;

static void list_ancestors_files(void) {
  char process[16];
  for (pid_t pid = getppid(); pid > 0; pid = (pid_t)kdg_process_status(pid, "PPid:")) {
    snprintf(process, sizeof process, "%d", pid);
    list_written(process, &written_by_ancestors);
  }
}

/* See internal/run/scriptfiles.go. */
static bool is_open_around_launch(const char *real) {
  const char *listed = kdg_env("KEDGE_LAUNCHER_FILES");
  char hash[17];
  snprintf(hash, sizeof hash, "%016" PRIx64, kdg_hash(0, real));
  return listed && strstr(listed, hash);
}

bool kdg_is_open_in_job(const char *real) {
  static pthread_once_t once = PTHREAD_ONCE_INIT;
  pthread_once(&once, list_ancestors_files);
  return kdg_find(&written_by_ancestors, real) || is_open_around_launch(real) || kdg_is_open_here(real, OPEN_TO_WRITE);
}
