/* Which agent a rank talks to. Nothing here touches the store, which may be down. */
#include "private.h"
#include "../base/ulimits.h"

#include <ctype.h>
#include <glob.h>
#include <inttypes.h>
#include <sys/socket.h>
#include <sys/un.h>

/* The rank may change its directory before it reconnects. */
static int make_absolute(kedge_t *k, char to[PATH_MAX], const char *path, const char *what) {
  char directory[PATH_MAX] = "";
  if (*path != '/' && !strstr(path, "://") && !getcwd(directory, sizeof directory)) return kdg_fail_errno(k, "find the working directory");
  if (snprintf(to, PATH_MAX, "%s%s%s", directory, *directory ? "/" : "", path) < PATH_MAX) return KEDGE_OK;
  return kdg_fail(k, KEDGE_EINVAL, "the %s's path is over %d bytes; choose a shorter one", what, PATH_MAX - 1);
}

/* Does to an absolute path what Go's filepath.Clean does. */
static void clean_path(char *path) {
  char *end = path;
  for (const char *part = path; *(part += strspn(part, "/"));) {
    size_t bytes = strcspn(part, "/");
    if (bytes == 2 && !strncmp(part, "..", 2)) {
      while (end > path && *--end != '/') continue;
    } else if (bytes > 1 || *part != '.') {
      *end++ = '/';
      end = (char *)memmove(end, part, bytes) + bytes;
    }
    part += bytes;
  }
  strcpy(end, end == path ? "/" : "");
}

/* Spells the store as storeName does in internal/node/snapshot/socket.go. */
static int set_store(kedge_t *k, const char *store) {
  while (store && isspace((unsigned char)*store)) store++;
  if (!store || !*store) return KEDGE_OK;
  int code = make_absolute(k, k->session->store, store, "store");
  for (char *end = strchr(k->session->store, 0); end > k->session->store && isspace((unsigned char)end[-1]);) *--end = 0;
  if (!code && !strstr(store, "://")) clean_path(k->session->store);
  /* One URL on two servers is two stores. The variables are those of internal/store/name.go. */
  const char *server = kdg_env(kdg_env("AWS_ENDPOINT_URL_S3") ? "AWS_ENDPOINT_URL_S3" : "AWS_ENDPOINT_URL");
  if (server && strstr(store, "://")) snprintf(k->session->server, sizeof k->session->server, "%s", server);
  return code;
}

enum { USER_DIRS = 8 };

/* The directory is vfs.UserDir's: the first that is this user's, or else the first that is free. */
static void any_socket(char pattern[PATH_MAX]) {
  char home[64] = "";
  for (int i = 0; i < USER_DIRS; i++) {
    char name[sizeof home];
    struct stat found;
    int end = sprintf(name, "/tmp/kedge-%u", (unsigned)geteuid());
    if (i) sprintf(name + end, "-%d", i);
    bool absent = lstat(name, &found), own = !absent && found.st_uid == geteuid();
    if (own || (absent && !*home)) strcpy(home, name);
    if (own) break;
  }
  if (!*home) sprintf(home, "/tmp/kedge-%u", (unsigned)geteuid());
  sprintf(pattern, "%s/agent-*.sock", home);
}

/* Either may be NULL. The default socket is snapshot.SocketFor's. */
static int set_address(kedge_t *k, const char *socket, const char *store) {
  int code = set_store(k, store);
  if (code || socket) return code ? code : make_absolute(k, k->session->socket, socket, "socket");
  k->session->searching = true;
  any_socket(k->session->socket);
  if (*k->session->store) sprintf(strchr(k->session->socket, '*'), "%016" PRIx64 ".sock", kdg_hash(0, k->session->store));
  /* That file may name the store, so the agent must have read the same one. */
  else if (kdg_env("KEDGE_CONFIG")) return make_absolute(k, k->session->server, kdg_env("KEDGE_CONFIG"), "config file");
  return KEDGE_OK;
}

int kdg_set_address(kedge_t *k, const char *socket) {
  /* Agents are not confined, so a rehearsed rank always names the rehearsal's store, and other agents refuse it. */
  const char *store = kdg_env("KEDGE_STORE"), *own = kdg_env("KEDGE_REHEARSAL_STORE");
  if (own && store && strcmp(own, store))
    return kdg_fail(k, KEDGE_EINVAL, "a rehearsal may not use the store %s; have the job's script keep the KEDGE_STORE and KEDGE_SOCKET that it is given", store);
  return set_address(k, socket && *socket ? socket : kdg_env("KEDGE_SOCKET"), own ? own : store);
}

/* Goes through /proc, since the path may not fit in a sockaddr_un. */
static int dial(const char *path) {
  int node = open(path, O_PATH | O_CLOEXEC);
  if (node < 0) return -1;
  struct sockaddr_un address = {.sun_family = AF_UNIX};
  snprintf(address.sun_path, sizeof address.sun_path, "/proc/self/fd/%d", node);
  int fd = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0);
  bool connected = fd >= 0 && !connect(fd, (struct sockaddr *)&address, sizeof address);
  int cause = errno;
  if (!connected) kdg_close(&fd);
  close(node);
  errno = cause;
  return fd;
}

/* Counts this user's agents on default sockets. If there is one, it becomes the rank's. */
static int search(kedge_t *k) {
  char pattern[PATH_MAX];
  const char *last = NULL;
  glob_t found = {0};
  int living = 0;
  any_socket(pattern);
  glob(pattern, 0, NULL, &found);
  for (size_t i = 0; i < found.gl_pathc; i++) {
    int fd = dial(found.gl_pathv[i]);
    if (fd >= 0 || errno == EAGAIN) living++, last = found.gl_pathv[i];
    kdg_close(&fd);
  }
  if (living == 1) strcpy(k->session->socket, last), k->session->searching = false;
  globfree(&found);
  return living;
}

/* Opens the link, waiting for an agent to appear for `patience`. */
int kdg_reach(kedge_t *k, int64_t patience) {
  int64_t deadline = kdg_after(patience);
  while ((k->session->link = dial(k->session->socket)) < 0) {
    int cause = errno;
    bool late = kdg_now() >= deadline;
    if (cause == EACCES)
      return kdg_fail(k, KEDGE_EDENIED, "this user may not use the agent at %s; run the job and its agents as one user", k->session->socket);
    /* An agent may know the rank's store by another path. It judges that in the handshake. */
    int living = k->session->searching && (late || !*k->session->store) ? search(k) : 0;
    if (living == 1) continue;
    if (living > 1 && !*k->session->store)
      return kdg_fail(k, KEDGE_EINVAL, "%d of this user's agents run on this node; set KEDGE_STORE to this job's store", living);
    if ((cause != ENOENT && cause != ECONNREFUSED && cause != EAGAIN) || late)
      return kdg_fail(k, KEDGE_ENOAGENT, "no agent listens at %s (%s); start `kedge agent` on this node with the same KEDGE_STORE, or set KEDGE_SOCKET",
                      k->session->socket, kdg_strerror(cause));
    usleep(10000);
  }
  k->session->searching = false;
  struct ucred peer = {.uid = (uid_t)-1};
  getsockopt(k->session->link, SOL_SOCKET, SO_PEERCRED, &peer, &(socklen_t){sizeof peer});
  if (peer.uid == geteuid()) return KEDGE_OK;
  kdg_close(&k->session->link);
  return kdg_fail(k, KEDGE_EDENIED, "the agent at %s belongs to user %u; run the job and its agents as one user", k->session->socket, (unsigned)peer.uid);
}
