# Cutting a user's output

**Problem.** A restore cut an appended file back to the length that the checkpoint had recorded. Trials found five faults in that. Classic NetCDF gained
records of zeros, and NetCDF-4 no longer opened. A file that had replaced an archived one was cut inside a line. A job that fell back, and later returned to a newer
checkpoint, was refused for a file that Kedge itself had shortened. The `stat` in the checkpoint call held a rank for the 8 s that was planted in it.
And each output was an array in the atlas, so a job with one for each rank saved nothing. The cut was also written twice, in C and in Go.

## What identifies a file
- A hash of all its bytes proves the most, but the call would have to read gigabytes of trajectory.
- Its inode does not survive a copy of the run's directory, and ext4 gives a deleted file's number to the next.
- A list of formats misses the next format.
- **The length, and a checksum of the first and last 16 KiB.** A format that is no stream keeps a count in its header or an index at its end, so this
  also tells those. A change only in the middle is not seen, and stays in the file.

NetCDF and HDF5 are also known by their first bytes, so that they are refused at the first checkpoint, and under a mark of 0.2.0, which has no checksum. Any other
format is refused once it has been rewritten twice in a row. The first version refused at one sight, which would have ended a job
whose log was rotated. Classic NetCDF could be cut by setting its record count, but that is one more guess about a library's caches. Writing by index needs nothing of Kedge.

## Undoing a cut
The bytes were always kept in `NAME.cut-N`, but nothing said where they had come from. A hidden list now gives each cut's offset, and the versions are tried newest first
against the mark. The same list notes that a marked file was found gone, which is the proof that a file of that name holds only later steps. A missing file
is brought back only if [Kedge moved it after the mark was taken](bugs/copied-job-loses-moved-output.md): a deterministic model writes the same bytes again, so a checksum alone would revive a file that the user had archived.

## The wait in the call
The length must be that at the call, and only the file system knows it. Ways that never wait were weighed:

| Way | Why not |
|---|---|
| The position of the rank's own descriptor | There is none if the program closes the file or a child writes it. It is 0 after `O_APPEND` until the first write, and wrong after `pwrite`. A wrong length cuts silently. |
| `statx` with `AT_STATX_DONT_SYNC` | A file system may ignore the flag, and the lookup and the checksum's reads can wait all the same. |
| Measure after the call, and void the checkpoint if the file was written meanwhile | A model that appends every millisecond would lose most checkpoints on a file system that is merely remote. |

So a thread takes the marks, and the call waits for it within the `max_stall` that it already allows the agent. Past that it skips. While that thread is stuck, later calls
skip at once. With 8 s planted in each `stat`, a call now takes `max_stall`. The price is that no checkpoint is saved while the outputs' file system does not answer.

The same audit found that the check for copy-on-write did `fstat` on every descriptor, which on NFS or Lustre asks the server. It now goes by a file's name first.

## Many outputs
An output stays an array that is the same on every rank, so that another rank can take it over on another layout. When the atlas is full, or two ranks give one name
different marks, the outputs leave it and bind the checkpoint to its layout. A block of marks for each rank would have had no limit, but could not follow a file to another rank.
