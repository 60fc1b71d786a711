/* slowfs BACKING MOUNTPOINT MILLISECONDS MB_PER_S: a shared directory whose operations each take so long, and whose bundles share one rate.
 * Look-ups are cached. The file "operations" beside BACKING gets a line for each one but reads, writes and stats.
 * While "holds" lies there too, the deletion of a bundle waits, and makes "held". While "fast" does, bundles take no time.
 *
 * Many nodes share this one mount, and the kernel locks a directory while it is synced or gains a name. So that those calls do not
 * queue, the opening of a directory takes the time of the call that follows, and a file's sync that of its latest name. */
#define FUSE_USE_VERSION 312
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fuse.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int root, tally;
static double latency, rate;
#define AT(path) root, (path)[1] ? (path) + 1 : "."
static int result(long r) { return r < 0 ? -errno : r; }

static void operate(const char *name, const char *path, int delays) {
    dprintf(tally, "%s %s\n", name, path);
    usleep(delays * latency * 1e6);
}
static int is_fast(void) { return !faccessat(root, "../fast", F_OK, 0); }
/* Small transfers skip the queue, so that a lease does not wait behind bundles. */
static int carry(long bytes) {
    static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
    static double booked;
    if (bytes < 0) return -errno;
    if (is_fast()) return bytes;
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    double now = t.tv_sec + t.tv_nsec / 1e9;
    pthread_mutex_lock(&lock);
    booked = (booked > now ? booked : now) + bytes / rate;
    double queued = bytes > 65536 ? booked - now : 0;
    pthread_mutex_unlock(&lock);
    for (; queued > 1; queued = is_fast() ? 0 : queued - 1) sleep(1);
    usleep((queued + latency) * 1e6);
    return bytes;
}

static void *start(struct fuse_conn_info *c, struct fuse_config *f) {
    c->max_background = c->congestion_threshold = 1024;
    f->use_ino = f->hard_remove = 1;
    f->entry_timeout = f->attr_timeout = 3600;
    return NULL;
}
static int get(const char *p, struct stat *s, struct fuse_file_info *i) { return result(i ? fstat(i->fh, s) : fstatat(AT(p), s, AT_SYMLINK_NOFOLLOW)); }
static int opened(int fd, struct fuse_file_info *i) { i->fh = fd; return fd < 0 ? -errno : 0; }
static int make(const char *p, mode_t m, struct fuse_file_info *i) { operate("create", p, 0); return opened(openat(AT(p), i->flags & ~O_DIRECT, m), i); }
static int open_file(const char *p, struct fuse_file_info *i) { operate("open", p, 1); return opened(openat(AT(p), i->flags & ~O_DIRECT), i); }
static int close_file(const char *p, struct fuse_file_info *i) { return close(i->fh); }
static int read_file(const char *p, char *b, size_t n, off_t at, struct fuse_file_info *i) { return carry(pread(i->fh, b, n, at)); }
static int write_file(const char *p, const char *b, size_t n, off_t at, struct fuse_file_info *i) { return carry(pwrite(i->fh, b, n, at)); }
static int cut(const char *p, off_t n, struct fuse_file_info *i) { operate("truncate", p, 1); return i ? result(ftruncate(i->fh, n)) : -ENOSYS; }
static int sync_file(const char *p, int data, struct fuse_file_info *i) { operate("sync", p, 2); return 0; }
static int set_mode(const char *p, mode_t m, struct fuse_file_info *i) { operate("chmod", p, 1); return result(i ? fchmod(i->fh, m) : fchmodat(AT(p), m, 0)); }
static int move(const char *p, const char *q, unsigned flags) { operate("rename", q, 0); return result(renameat2(AT(p), AT(q), flags)); }
static int add_name(const char *p, const char *q) { operate("link", q, 0); return result(linkat(AT(p), AT(q), 0)); }
static int drop(const char *p) {
    while (strstr(p, ".bundle") && !faccessat(root, "../holds", F_OK, 0)) {
        close(openat(root, "../held", O_WRONLY | O_CREAT, 0600));
        usleep(50000);
    }
    operate("unlink", p, 1);
    return result(unlinkat(AT(p), 0));
}
static int make_dir(const char *p, mode_t m) { operate("mkdir", p, 0); return result(mkdirat(AT(p), m)); }
static int drop_dir(const char *p) { operate("rmdir", p, 1); return result(unlinkat(AT(p), AT_REMOVEDIR)); }
static int open_dir(const char *p, struct fuse_file_info *i) { operate("opendir", p, 2); return 0; }
static int sync_dir(const char *p, int data, struct fuse_file_info *i) { operate("syncdir", p, 0); return 0; }
static int list(const char *p, void *to, fuse_fill_dir_t add, off_t at, struct fuse_file_info *i, enum fuse_readdir_flags flags) {
    DIR *dir = p ? fdopendir(openat(AT(p), O_RDONLY)) : NULL;
    if (!dir) return -ENOENT;
    for (struct dirent *e; (e = readdir(dir));) add(to, e->d_name, &(struct stat){.st_ino = e->d_ino, .st_mode = DTTOIF(e->d_type)}, 0, 0);
    return closedir(dir);
}
static int space(const char *p, struct statvfs *s) { return result(fstatvfs(root, s)); }

int main(int argc, char **argv) {
    static const struct fuse_operations calls = {
        .init = start, .getattr = get, .create = make, .open = open_file, .release = close_file, .read = read_file, .write = write_file,
        .truncate = cut, .fsync = sync_file, .chmod = set_mode, .rename = move, .link = add_name, .unlink = drop, .mkdir = make_dir,
        .rmdir = drop_dir, .opendir = open_dir, .fsyncdir = sync_dir, .readdir = list, .statfs = space,
    };
    if (argc != 5 || (root = open(argv[1], O_RDONLY)) < 0) return 2;
    tally = openat(root, "../operations", O_WRONLY | O_CREAT | O_APPEND, 0600);
    latency = atof(argv[3]) / 1e3, rate = atof(argv[4]) * 1e6;
    char *arguments[] = {argv[0], "-f", "-o", "max_threads=1000", argv[2]};
    return fuse_main(5, arguments, &calls, NULL);
}
