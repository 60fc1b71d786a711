/* lyingfs BACKING MOUNTPOINT: a node's disk. While the file "lies" is beside BACKING, it confirms each large write and stores one wrong byte in it. */
#define FUSE_USE_VERSION 31
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fuse.h>
#include <stdio.h>
#include <sys/statvfs.h>
#include <unistd.h>

static int root;
#define AT(path) root, (path)[1] ? (path) + 1 : "."
static int result(long r) { return r < 0 ? -errno : r; }
static void *start(struct fuse_conn_info *c, struct fuse_config *f) {
    f->use_ino = f->hard_remove = f->nullpath_ok = 1;
    f->entry_timeout = f->attr_timeout = f->negative_timeout = 0;
    return NULL;
}
static int get(const char *p, struct stat *s, struct fuse_file_info *i) { return result(i ? fstat(i->fh, s) : fstatat(AT(p), s, AT_SYMLINK_NOFOLLOW)); }
static int make(const char *p, mode_t m, struct fuse_file_info *i) { int fd = openat(AT(p), i->flags & ~O_DIRECT, m); i->fh = fd; return fd < 0 ? -errno : 0; }
static int opened(const char *p, struct fuse_file_info *i) { return make(p, 0, i); }
static int closed(const char *p, struct fuse_file_info *i) { return result(close(i->fh)); }
static int list(const char *p, void *to, fuse_fill_dir_t add, off_t at, struct fuse_file_info *i, enum fuse_readdir_flags f) {
    DIR *dir = fdopendir(dup(i->fh));
    if (!dir) return -errno;
    rewinddir(dir);
    for (struct dirent *e; (e = readdir(dir));) add(to, e->d_name, &(struct stat){.st_ino = e->d_ino, .st_mode = e->d_type << 12}, 0, 0);
    return result(closedir(dir));
}
static int in(const char *p, char *b, size_t n, off_t at, struct fuse_file_info *i) { return result(pread(i->fh, b, n, at)); }
static int out(const char *p, const char *b, size_t n, off_t at, struct fuse_file_info *i) {
    int wrote = result(pwrite(i->fh, b, n, at));
    if (wrote >= 65536 && !faccessat(root, "../lies", F_OK, 0)) pwrite(i->fh, &(char){~b[1000]}, 1, at + 1000);
    return wrote;
}
static int room(const char *p, struct statvfs *s) { return result(fstatvfs(root, s)); }
static int new_dir(const char *p, mode_t m) { return result(mkdirat(AT(p), m)); }
static int drop(const char *p) { return result(unlinkat(AT(p), 0)); }
static int drop_dir(const char *p) { return result(unlinkat(AT(p), AT_REMOVEDIR)); }
static int move(const char *a, const char *b, unsigned flags) { return flags ? -EINVAL : result(renameat(AT(a), AT(b))); }
static int hard(const char *a, const char *b) { return result(linkat(AT(a), AT(b), 0)); }
static int soft(const char *to, const char *p) { return result(symlinkat(to, AT(p))); }
static int follow(const char *p, char *to, size_t n) { long got = readlinkat(AT(p), to, n - 1); return got < 0 ? -errno : (to[got] = 0); }
static int cut(const char *p, off_t n, struct fuse_file_info *i) { return i ? result(ftruncate(i->fh, n)) : -ENOSYS; }
static int mode(const char *p, mode_t m, struct fuse_file_info *i) { return result(i ? fchmod(i->fh, m) : fchmodat(AT(p), m, 0)); }
static int times(const char *p, const struct timespec t[2], struct fuse_file_info *i) { return result(i ? futimens(i->fh, t) : utimensat(AT(p), t, 0)); }

int main(int argc, char **argv) {
    static const struct fuse_operations ops = {.init = start, .getattr = get, .create = make, .open = opened, .release = closed, .opendir = opened,
        .releasedir = closed, .readdir = list, .read = in, .write = out, .mkdir = new_dir, .unlink = drop, .rmdir = drop_dir, .rename = move,
        .link = hard, .symlink = soft, .readlink = follow, .truncate = cut, .chmod = mode, .utimens = times, .statfs = room};
    if (argc != 3 || (root = open(argv[1], O_RDONLY | O_DIRECTORY)) < 0) return 2;
    return fuse_main(3, ((char *[]){argv[0], "-f", argv[2], NULL}), &ops, NULL);
}
