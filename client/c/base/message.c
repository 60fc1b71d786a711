/* One message, with its descriptors. Neither call blocks. */
#include "base.h"

#include <sys/socket.h>

union rights {
  struct cmsghdr header;
  char space[CMSG_SPACE(2 * sizeof(int))];
};

bool kdg_send(int socket, struct message *m, const int *fds, int count) {
  union rights control;
  struct iovec data = {m, sizeof *m};
  struct msghdr header = {.msg_iov = &data, .msg_iovlen = 1};
  m->protocol = PROTOCOL;
  if (count) {
    size_t bytes = (size_t)count * sizeof *fds;
    memset(&control, 0, sizeof control);
    control.header = (struct cmsghdr){.cmsg_len = CMSG_LEN(bytes), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    memcpy(CMSG_DATA(&control.header), fds, bytes);
    header.msg_control = &control, header.msg_controllen = CMSG_SPACE(bytes);
  }
  return sendmsg(socket, &header, MSG_DONTWAIT | MSG_NOSIGNAL) == sizeof *m;
}

int kdg_receive(int socket, struct message *m, int *fd) {
  union rights control;
  struct iovec data = {m, sizeof *m};
  struct msghdr header = {.msg_iov = &data, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = CMSG_LEN(sizeof *fd)};
  *fd = -1;
  ssize_t got = recvmsg(socket, &header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (got < 0) return errno == EAGAIN ? 0 : -1;
  if (CMSG_FIRSTHDR(&header) && control.header.cmsg_len == CMSG_LEN(sizeof *fd)) memcpy(fd, CMSG_DATA(&control.header), sizeof *fd);
  if (got != sizeof *m) return kdg_close(fd), -1;
  m->text[sizeof m->text - 1] = 0;
  return 1;
}
