/* Finds what no flush tells of: a compressor that has not finished, and rows that gfortran has dropped on a full disk. */
#include "private.h"

enum { DISK_BLOCK = 4096, GAP_BYTES = 1536, LARGEST_RECORD = 16 << 20 /* of ZFS */ };

/* An empty file's rows may all be in the compressor, so that goes by its name. */
bool kdg_is_compressed(const char *name, int fd) {
  static const struct {
    const char *magic, *ending;
  } formats[] = {{"\x1f\x8b\x08", ".gz"}, {"BZh91AY&SY", ".bz2"}, {"\xfd\x37zXZ", ".xz"}, {"\x28\xb5\x2f\xfd", ".zst"}, {"\x04\x22\x4d\x18", ".lz4"}, {"PK\3\4", ".zip"}};
  char start[16] = "";
  const char *ending = strrchr(name, '.');
  bool empty = pread(fd, start, sizeof start, 0) <= 0, compressed = false;
  if (!memcmp(start, "BZh", 3)) start[3] = '9'; /* its level */
  for (size_t i = 0; i < sizeof formats / sizeof *formats; i++)
    compressed |= empty ? ending && !strcmp(ending, formats[i].ending) : !memcmp(start, formats[i].magic, strlen(formats[i].magic));
  return compressed;
}

/* The rank's entry among the file's users serves for a trial write. */
static int open_emptied_probe(const struct run_file *b) {
  char probe[RUN_FILE_PATH_BYTES];
  return open(kdg_name_member(b, probe), O_WRONLY | O_TRUNC | O_CLOEXEC);
}

static bool close_probe(const struct run_file *b, int fd) {
  int error = errno;
  bool closed = !close(fd);
  if (!closed) error = errno;
  kdg_close(&(int){open_emptied_probe(b)});
  return errno = error, closed;
}

/* gfortran reports no failed write, and a unit that has been closed cannot be asked for its length. */
bool kdg_takes_a_write(const struct run_file *b) {
  static const char block[DISK_BLOCK] = {1};
  int fd = open_emptied_probe(b);
  if (fd < 0) return errno == ENOENT || errno == ESTALE; /* the next call tells of that */
  bool written = write(fd, block, sizeof block) == sizeof block;
  return close_probe(b, fd) && written;
}

/* A disk fills at the end of a block. Zeros that begin elsewhere are the program's own, as an unset string has. */
static bool has_run_of_zeros(struct run_file *b, int fd, int64_t at, int64_t end) {
  char piece[SUMMED_BLOCK];
  for (ssize_t got; !b->has_zeros && at < end && (got = pread(fd, piece, kdg_min((uint64_t)(end - at), sizeof piece), at)) > 0; at += got) {
    const char *zero = memchr(piece, 0, (size_t)got);
    if (!zero) continue;
    int64_t start = at + (zero - piece);
    if (start % DISK_BLOCK == 0 && kdg_are_zeros(fd, start, start + GAP_BYTES)) return true;
    b->has_zeros = true;
  }
  return false;
}

/* A file system that compresses does so. */
static bool turns_zeros_into_holes(const struct run_file *b, uint64_t bytes) {
  char *zeros = calloc(1, bytes);
  int fd = zeros ? open_emptied_probe(b) : -1;
  bool turns = fd >= 0 && write(fd, zeros, bytes) == (ssize_t)bytes && !fsync(fd) && lseek(fd, 0, SEEK_HOLE) < (off_t)bytes;
  if (fd >= 0) close_probe(b, fd);
  free(zeros);
  return turns;
}

static bool has_unwritten_part(struct run_file *b, int fd, int64_t at, int64_t end) {
  off_t hole = b->makes_holes ? -1 : lseek(fd, at, SEEK_HOLE);
  if (hole < 0 || hole >= end) return false;
  return !(b->makes_holes = turns_zeros_into_holes(b, 2 * kdg_min((uint64_t)(end - hole), LARGEST_RECORD)));
}

/* After a failed write gfortran drops its buffer, and goes on at the right offset. That leaves a gap of about 4,000 bytes or more. */
void kdg_refuse_gap(struct gate *gate, struct run_file *b, enum unit unit, int64_t at, int64_t end) {
  int64_t shift = b->fed ? b->feed.skipped - b->feed.base : 0;
  int fd = unit > DIRECT_UNIT && !gate->spoilt && at < end ? open(b->fed ? b->place : b->file, O_RDONLY | O_CLOEXEC | O_NONBLOCK) : -1;
  bool gap = fd >= 0 && (has_unwritten_part(b, fd, at + shift, end + shift) || (unit == FORMATTED_UNIT && has_run_of_zeros(b, fd, at + shift, end + shift)));
  kdg_close(&fd);
  if (!gap) return;
  snprintf(gate->why, sizeof gate->why, "the output \"%.200s\" has a gap of zero bytes, as gfortran leaves when a write fails; make room on its file system, and run again. If the program %s",
           b->name, unit == FORMATTED_UNIT ? "writes an unset string, fill that with blanks" : "skips bytes with POS=, have it write them");
  gate->spoilt = true;
}
