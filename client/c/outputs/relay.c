/* Finds a process on this node, such as mpirun or tee, that writes a file of --output beside the rank. Rows can wait in it.
 * `kedge run` looks on its own node: see internal/launch/relays.go. */
#include "private.h"

#include <dirent.h>
#include <inttypes.h>
#include <linux/kcmp.h>
#include <sys/syscall.h>

/* Many models open a file on every rank, and write it on one. Each rank answers for itself: see kdg_check_given_writers. */
static bool is_of_other_rank(const char *process) {
  static const char *const names[] = {"KEDGE_RANK", "OMPI_COMM_WORLD_RANK", "PMI_RANK", "SLURM_PROCID"};
  char path[PATH_MAX], *entry = NULL;
  size_t capacity = 0;
  bool other = false;
  snprintf(path, sizeof path, "/proc/%s/environ", process);
  FILE *environment = fopen(path, "re");
  while (environment && getdelim(&entry, &capacity, 0, environment) > 0)
    for (size_t i = 0; i < sizeof names / sizeof *names; i++) {
      size_t bytes = strlen(names[i]);
      other |= !strncmp(entry, names[i], bytes) && entry[bytes] == '=' && kdg_env(names[i]) && strcmp(entry + bytes + 1, kdg_env(names[i]));
    }
  if (environment) fclose(environment);
  free(entry);
  return other;
}

static const char *target_of(pid_t pid, int fd, char target[PATH_MAX]) {
  char path[64];
  snprintf(path, sizeof path, "/proc/%d/fd/%d", pid, fd);
  ssize_t bytes = readlink(path, target, PATH_MAX - 1);
  return target[bytes < 0 ? 0 : bytes] = 0, target;
}

/* Where kcmp is barred, to have the same file must do. */
static bool is_shared(pid_t pid, int fd, int own, const char *real) {
  char target[PATH_MAX];
  return !strcmp(target_of(getpid(), own, target), real) && syscall(SYS_kcmp, getpid(), pid, KCMP_FILE, (long)own, (long)fd) <= 0;
}

/* As a wrapper does, which has opened the file for the rank, and waits. */
static bool only_lends(pid_t pid, int fd, const char *real) {
  char input[PATH_MAX], errors[PATH_MAX];
  bool listens = !strncmp(target_of(pid, STDIN_FILENO, input), "pipe:", 5) && !strcmp(input, target_of(getpid(), STDERR_FILENO, errors));
  return !listens && (is_shared(pid, fd, fd, real) || is_shared(pid, fd, STDOUT_FILENO, real));
}

/* A link's own mode tells how its file was opened. */
static bool writes_by_itself(const char *process, const char *real) {
  char path[PATH_MAX];
  struct stat link;
  bool writes = false;
  snprintf(path, sizeof path, "/proc/%s/fd", process);
  DIR *fds = opendir(path);
  for (const struct dirent *e; fds && !writes && (e = readdir(fds));)
    writes = readlinkat(dirfd(fds), e->d_name, path, sizeof path) == (ssize_t)strlen(real) && !memcmp(path, real, strlen(real)) &&
             !fstatat(dirfd(fds), e->d_name, &link, AT_SYMLINK_NOFOLLOW) && link.st_mode & S_IWUSR && !only_lends(atoi(process), atoi(e->d_name), real);
  if (fds) closedir(fds);
  return writes;
}

static pid_t find_relay(const char *real) {
  DIR *processes = opendir("/proc");
  pid_t relay = 0;
  for (const struct dirent *e; processes && !relay && (e = readdir(processes));) {
    pid_t pid = atoi(e->d_name);
    if (pid && pid != getpid() && writes_by_itself(e->d_name, real) && !is_of_other_rank(e->d_name)) relay = pid;
  }
  if (processes) closedir(processes);
  return relay;
}

/* Each new launch could save once before the relay shows itself, so the link tells `kedge run` to make none. */
void kdg_refuse_relay(struct gate *gate, struct berth *b, bool has_saved) {
  char who[32] = "another process", link[BERTH_PATH_BYTES];
  struct heard heard = b->heard;
  b->heard = (struct heard){0};
  pid_t relay = !has_saved || heard.other_write ? find_relay(b->place) : 0;
  if (gate->spoilt || (!relay && !heard.other_row)) return;
  if (relay) snprintf(who, sizeof who, "process %d", relay);
  snprintf(gate->why, sizeof gate->why, "%s writes --output \"%.200s\" beside rank %d, and rows that wait in it would be lost; "
           "give srun, mpirun, tee or the script a file of its own, and have the rank write the file itself", who, b->name, b->rank);
  snprintf(link, sizeof link, "%.*s/.kedge-refused-%016" PRIx64, (int)(strrchr(b->name, '/') - b->name), b->name, kdg_hash(0, b->name));
  if (!symlink(gate->why, link)) kdg_sync_directory(link);
  gate->spoilt = true;
}
