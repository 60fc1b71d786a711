"""Changes a file's mode, owner, times and attributes in each way, and prints how many of the calls were refused."""

import errno
import os
import sys
from collections.abc import Callable

path = sys.argv[1]
fd, parent, name = os.open(path, os.O_RDONLY), os.open(os.path.dirname(path), os.O_PATH), os.path.basename(path)
calls: list[Callable[[], None]] = [
    lambda: os.chmod(path, 0o640),
    lambda: os.chmod(fd, 0o640),
    lambda: os.chmod(name, 0o640, dir_fd=parent),
    lambda: os.chmod(f"/proc/self/fd/{fd}", 0o640),
    lambda: os.chmod(f"/dev/fd/{fd}", 0o640),
    lambda: os.chown(path, -1, os.getgid()),
    lambda: os.chown(fd, -1, os.getgid()),
    lambda: os.chown(name, -1, os.getgid(), dir_fd=parent),
    lambda: os.utime(path),
    lambda: os.utime(fd),
    lambda: os.utime(name, dir_fd=parent),
    lambda: os.setxattr(path, "user.note", b"text"),
    lambda: os.removexattr(fd, "user.note"),
    lambda: os.utime(path, follow_symlinks=False),
    lambda: os.lchown(path, -1, os.getgid()),
]
refused = 0
for call in calls:
    try:
        call()
    except OSError as e:
        if e.errno not in (errno.EROFS, errno.ENOTSUP):
            raise
        refused += e.errno == errno.EROFS
print(path, "refused", refused, "of", len(calls))
