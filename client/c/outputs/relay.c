/* Rows can wait in any process that reads what a rank prints, and nothing shows whether it means to put them in a file of --output.
 * So in a job with --output, a rank prints only to a file, or to where `kedge run` does. See internal/adapt/outputs/printing.go. */
#include "private.h"

#include <dirent.h>
#include <inttypes.h>

enum { NAME_FIELD = 2, START_FIELD = 22 }; /* of /proc/PID/stat */

enum presence { CONCEALED, ABSENT, PRESENT };

static enum presence look_for_variable(pid_t pid, const char *name) {
  char path[64], *entry = NULL;
  size_t capacity = 0, bytes = strlen(name);
  bool present = false;
  snprintf(path, sizeof path, "/proc/%d/environ", pid);
  FILE *environment = fopen(path, "re");
  if (!environment) return CONCEALED;
  while (!present && getdelim(&entry, &capacity, 0, environment) > 0) present = !strncmp(entry, name, bytes) && entry[bytes] == '=';
  fclose(environment);
  free(entry);
  return present ? PRESENT : ABSENT;
}

enum ends { READING = 1, WRITING = 2 };

/* A link's own mode tells how its file was opened. */
static int ends_held(pid_t pid, const struct stat *channel) {
  char path[64];
  struct stat file, link;
  int ends = 0;
  snprintf(path, sizeof path, "/proc/%d/fd", pid);
  DIR *fds = opendir(path);
  for (const struct dirent *e; fds && (e = readdir(fds));)
    if (!fstatat(dirfd(fds), e->d_name, &file, 0) && file.st_dev == channel->st_dev && file.st_ino == channel->st_ino &&
        !fstatat(dirfd(fds), e->d_name, &link, AT_SYMLINK_NOFOLLOW))
      ends |= link.st_mode & S_IWUSR ? WRITING : READING;
  if (fds) closedir(fds);
  return ends;
}

/* A rank and its wrappers have this variable, and the daemon that starts them does not. Slurm's come last, since srun may start mpirun's daemons. */
static const char *rank_variable(void) {
  static const char *const names[] = {"OMPI_COMM_WORLD_RANK", "MPI_LOCALRANKID", "PALS_RANKID", "PMI_RANK", "SLURM_PROCID"};
  for (size_t i = 0; i < sizeof names / sizeof *names; i++)
    if (kdg_env(names[i])) return names[i];
  return NULL;
}

/* Returns the rank's outermost wrapper, or the rank itself; or 0 if a container hides it. */
static pid_t started_by_launcher(const char *variable) {
  for (pid_t pid = getpid();;) {
    pid_t parent = (pid_t)kdg_process_status(pid, "PPid:");
    enum presence there = look_for_variable(parent, variable);
    if (parent <= 1 || (there == CONCEALED && kdg_process_status(parent, "Uid:") == getuid())) return 0;
    if (there != PRESENT) return pid;
    pid = parent;
  }
}

static bool is_read_within_rank(const struct stat *channel, const char *variable) {
  DIR *processes = opendir("/proc");
  bool found = false;
  for (const struct dirent *e; processes && !found && (e = readdir(processes));) {
    pid_t pid = atoi(e->d_name);
    found = pid && look_for_variable(pid, variable) == PRESENT && ends_held(pid, channel) & READING;
  }
  if (processes) closedir(processes);
  return found;
}

/* A wrapper does not keep the pipes that it makes, unless it redirects itself, as with `exec > >(tee)`. */
static bool leads_to_launcher(const struct stat *channel) {
  const char *variable = rank_variable();
  return variable && ends_held(started_by_launcher(variable), channel) & WRITING && !(S_ISFIFO(channel->st_mode) && is_read_within_rank(channel, variable));
}

/* Returns the process of Kedge that started this rank or its script, or 0. Its start time tells it from another machine's with that ID. */
static pid_t find_starter(void) {
  char path[64], line[1024] = "";
  const char *starter = kdg_env("KEDGE_STARTER"), *started = starter ? strrchr(starter, '-') : NULL;
  if (!started) return 0;
  pid_t pid = atoi(starter);
  snprintf(path, sizeof path, "/proc/%d/stat", pid);
  FILE *status = fopen(path, "re");
  const char *field = status && fgets(line, sizeof line, status) ? strrchr(line, ')') : NULL;
  if (status) fclose(status);
  for (int number = NAME_FIELD; field && number < START_FIELD; number++) field = strchr(field + 1, ' ');
  return field && atoll(field) == atoll(started + 1) ? pid : 0;
}

static bool prints_plainly(int fd) {
  struct stat channel;
  if (fstat(fd, &channel) || !(S_ISFIFO(channel.st_mode) || S_ISSOCK(channel.st_mode) || isatty(fd))) return true;
  return ends_held(find_starter(), &channel) || (kdg_env("KEDGE_PLAIN_LAUNCHER") && leads_to_launcher(&channel));
}

/* Names a link by which a rank tells `kedge run` something. */
static const char *name_word(const char *name, const char *kind, char link[RUN_FILE_PATH_BYTES]) {
  snprintf(link, RUN_FILE_PATH_BYTES, "%.*s/.kedge-%s-%016" PRIx64, (int)(strrchr(name, '/') - name), name, kind, kdg_hash(0, name));
  return link;
}

/* The link tells `kedge run` to make no further launch. */
void kdg_leave_refusal(const char *name, const char *why) {
  char link[RUN_FILE_PATH_BYTES];
  if (!symlink(why, name_word(name, "refused", link))) kdg_sync_directory(link);
}

/* The link tells `kedge run` to end this launch, and to count no crash. It looks beside the job's first output alone. */
void kdg_ask_for_relaunch(const char *why) {
  char first[RUN_FILE_PATH_BYTES], link[RUN_FILE_PATH_BYTES], text[KEDGE_ERROR_BYTES + 16];
  if (!kdg_first_given(first) || !kdg_env("KEDGE_LAUNCH")) return;
  snprintf(text, sizeof text, "%d %.1000s", atoi(kdg_env("KEDGE_LAUNCH")), why);
  if (!symlink(text, name_word(first, "relaunch", link))) kdg_sync_directory(link);
}

int kdg_check_printing(kedge_t *k) {
  char first[RUN_FILE_PATH_BYTES];
  if (!kdg_first_given(first) || (prints_plainly(STDOUT_FILENO) && prints_plainly(STDERR_FILENO))) return KEDGE_OK;
  int code = kdg_fail(k, KEDGE_EINVAL, "what rank %d prints passes through another process, in which rows for --output could be lost; have the rank write the file itself. "
                      "Give what it prints a file of its own, or leave that to kedge run, with no pipe, and with `kedge launch --` before a script's srun or mpirun", k->rank);
  kdg_leave_refusal(first, k->error);
  return code;
}

/* A command that the rank runs prints through the rank's own descriptor, and so does not close the file. */
void kdg_refuse_other_writer(struct gate *gate, struct run_file *b) {
  struct heard heard = b->heard;
  b->heard = (struct heard){0};
  bool written = heard.other_write && (heard.other_row || !kdg_is_printed_to(b->place));
  if (gate->spoilt || (!written && !kdg_is_open_in_child(kdg_written_file(b)))) return;
  snprintf(gate->why, sizeof gate->why, "another process writes --output \"%.200s\" beside rank %d, and rows that wait in it would be lost; "
           "give it a file of its own, and have the rank write the file itself", b->name, b->rank);
  kdg_leave_refusal(b->name, gate->why);
  gate->spoilt = true;
}
