/* store BACKING MOUNTPOINT BYTES_A_SECOND COUNTERS: the shared file system, whose readers and writers share one rate.
 * Nothing is cached, so a read costs the same on every node. The file COUNTERS gets the bytes written, and those read. */
#define FUSE_USE_VERSION 312
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fuse.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

/* A process cannot die while its request waits, so requests are small. The beginning of a file skips the queue, though it is
 * charged to the others, so that a lease or an index does not wait behind checkpoints. */
enum { PIECE = 32768, SMALL_FILE = 16384 };
enum { WRITTEN, READ };

static int root;
static double rate;
static int64_t *counters;

#define AT(path) root, (path)[1] ? (path) + 1 : "."
static int result(long r) { return r < 0 ? -errno : (int)r; }

static int carry(long bytes, off_t at, int counter) {
  static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
  static double booked;
  if (bytes <= 0) return result(bytes);
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  /* A lone client's next request comes a little late. */
  double now = (double)t.tv_sec + (double)t.tv_nsec / 1e9, idle_since = now - PIECE / rate;
  pthread_mutex_lock(&lock);
  booked = (booked > idle_since ? booked : idle_since) + (double)bytes / rate;
  double wait = booked - now;
  counters[counter] += bytes;
  pthread_mutex_unlock(&lock);
  if (wait > 0 && at + bytes > SMALL_FILE) usleep((useconds_t)(wait * 1e6));
  return (int)bytes;
}

static void *start(struct fuse_conn_info *c, struct fuse_config *f) {
  c->max_write = c->max_read = PIECE;
  c->want &= ~(unsigned)FUSE_CAP_ASYNC_DIO;
  f->use_ino = f->direct_io = 1;
  return NULL;
}

typedef struct fuse_file_info info;
static int opened(int fd, info *i) { return fd < 0 ? -errno : (i->fh = (uint64_t)fd, 0); }
static int get(const char *p, struct stat *s, info *i) { return result(i ? fstat((int)i->fh, s) : fstatat(AT(p), s, AT_SYMLINK_NOFOLLOW)); }
static int make(const char *p, mode_t m, info *i) { return opened(openat(AT(p), i->flags & ~O_DIRECT, m), i); }
static int open_file(const char *p, info *i) { return opened(openat(AT(p), i->flags & ~O_DIRECT), i); }
static int close_file(const char *p, info *i) { return result(close((int)i->fh)); }
static int read_file(const char *p, char *b, size_t n, off_t at, info *i) { return carry(pread((int)i->fh, b, n, at), at, READ); }
static int write_file(const char *p, const char *b, size_t n, off_t at, info *i) { return carry(pwrite((int)i->fh, b, n, at), at, WRITTEN); }
static int cut(const char *p, off_t n, info *i) { return i ? result(ftruncate((int)i->fh, n)) : -ENOSYS; }
static int sync_any(const char *p, int data, info *i) { return 0; }
static int set_mode(const char *p, mode_t m, info *i) { return result(i ? fchmod((int)i->fh, m) : fchmodat(AT(p), m, 0)); }
static int set_owner(const char *p, uid_t u, gid_t g, info *i) { return result(i ? fchown((int)i->fh, u, g) : fchownat(AT(p), u, g, 0)); }
static int set_times(const char *p, const struct timespec t[2], info *i) { return result(i ? futimens((int)i->fh, t) : utimensat(AT(p), t, 0)); }
static int move(const char *p, const char *q, unsigned flags) { return result(renameat2(AT(p), AT(q), flags)); }
static int add_name(const char *p, const char *q) { return result(linkat(AT(p), AT(q), 0)); }
static int drop(const char *p) { return result(unlinkat(AT(p), 0)); }
static int make_dir(const char *p, mode_t m) { return result(mkdirat(AT(p), m)); }
static int drop_dir(const char *p) { return result(unlinkat(AT(p), AT_REMOVEDIR)); }
static int space(const char *p, struct statvfs *s) { return result(fstatvfs(root, s)); }

static int list(const char *p, void *to, fuse_fill_dir_t add, off_t at, info *i, enum fuse_readdir_flags flags) {
  DIR *dir = p ? fdopendir(openat(AT(p), O_RDONLY)) : NULL;
  if (!dir) return -ENOENT;
  for (struct dirent *e; (e = readdir(dir));) add(to, e->d_name, &(struct stat){.st_ino = e->d_ino, .st_mode = DTTOIF(e->d_type)}, 0, 0);
  return closedir(dir);
}

int main(int argc, char **argv) {
  static const struct fuse_operations calls = {
      .init = start, .getattr = get, .create = make, .open = open_file, .release = close_file, .read = read_file,
      .write = write_file, .truncate = cut, .fsync = sync_any, .fsyncdir = sync_any, .chmod = set_mode, .chown = set_owner,
      .utimens = set_times, .rename = move, .link = add_name, .unlink = drop, .mkdir = make_dir, .rmdir = drop_dir,
      .readdir = list, .statfs = space,
  };
  if (argc != 5) return 2;
  int file = open(argv[4], O_RDWR | O_CREAT, 0600);
  root = open(argv[1], O_RDONLY), rate = atof(argv[3]);
  if (root < 0 || ftruncate(file, 2 * sizeof *counters)) return perror("store"), 1;
  counters = mmap(NULL, 2 * sizeof *counters, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  char options[64];
  snprintf(options, sizeof options, "max_threads=1000,max_read=%d", PIECE);
  char *arguments[] = {argv[0], "-o", options, argv[2]};
  return fuse_main(4, arguments, &calls, NULL);
}
