# Telling a user's edit from the job's own write

## The problem
The SCR and VeloC libraries promise that a restart reads a file that the user has edited at its own path. Release 0.3.0 took a
file for an edit whenever nothing showed otherwise, and a dozen scripts made it hand out a later checkpoint, a torn output or
another job's file. The rule is now the other way round: a path's writer is recorded before the write, and a difference is an
edit only if the restored checkpoint was the last writer and finished. A lost record makes a restart read Kedge's copy and say so.

## Where SCR's record lives
- **Beside each file.** Not built. It follows a directory that is moved, but it doubles the metadata requests of every rank,
  and programs that list their directories would meet it.
- **An appended log.** Not built. With fixed names it grows by every rank's path at every checkpoint.
- **One table in the prefix, by the hash of the path.** Chosen. Rank 0 rewrites it twice for each checkpoint that goes to its
  own paths. With fixed names it stays one checkpoint long. With dated names it keeps the last 8 checkpoints or 65,536 lines,
  whichever is more. An edit of a checkpoint older than that is reported and not read.

An entry has the size and time of the file that was placed. That is how Kedge knows an earlier checkpoint's untouched file,
which it may replace, from everything else, which it sets aside. Without it, each relaunch would keep one more copy.

## Outputs
An output is written in place, and routing is not collective, so the table cannot be changed in time.
- **Doubt every path while any output is under way.** Not built: a crash during a plot would make Kedge ignore the next edit.
- **Let each rank look its path up in the table.** Not built: it misses a routed directory above the checkpoint's files.
- **A link for each routed path, folded into the table afterwards.** Chosen. Creating it is atomic, so it also picks the one
  rank whose listing of a shared directory came before every write.

## VeloC
A rank has one file, and processes may have no MPI, so each path has a note of its own. The checkpoint holds a token, since a
version's number is used again after going back. See [the copied run](bugs/veloc-copied-run-reads-other-job.md) for how notes are named.

## What earlier releases left
Only the last line of the old list is believed, because an earlier one is exactly what went stale. The first restart turns it
into entries. A VeloC file with no note is judged by its link's time as before, but is an edit only at the path that the program
routes, and only if no copy was under way.

## The test
`test/compat/histories_test.go` stamps each file with its checkpoint. One test kills a rank at each rename, link, unlink and
write in turn. The other draws launches, settings, kills, edits, rollbacks, archives and copies from a seed. CI runs one seed for
each of seven kinds of program; `go test ./test/compat -run RandomHistories -args -histories 30` runs more. Neither cuts the power
or loses a node, and neither has run on Lustre or NFS.
