# Outputs: rules in place of promises and scans

[Five wrong answers were left](outputs-last-gaps.md). In each, two programs that need different answers looked alike. A model changed the interface so that they differ.

## No promise to flush
`--output-flushed` could be false, and rows could be waiting in `srun` on another node. Both mean that Kedge did not know the way by which rows reach the file.

| Way | Why not |
|---|---|
| `fflush(NULL)`, and keep the flag | It misses an `ofstream`, and waits for a stream that another thread is reading. |
| See that the file has grown, and ends with a line | Python writes whole lines from its buffer, a rare output does not grow, and a binary one has no lines. |
| `kedge run` watches its own descendants | It cannot see a loop that opens the file for each row that it reads from a pipe. |
| Ask inotify whether a writer has closed the file | An event names no process, so that loop passes too. |
| **The rank has the file open, in a stream that Kedge flushes** | It deletes the flag and the scan of the node's processes. |

The price is that `--output` no longer serves Go, an `ofstream`, or a model that opens its file for each row. They call `kedge_output_path`, which also keeps a thawed rank from opening the name again.
There Kedge flushes the same streams, but any other buffer is still the program's duty, as in 0.4.0. Rows that a program keeps in its own array can be seen in no design.

glibc exports its list of streams. The trap is that an `ofstream` has a `FILE` on that list. GNU's library never writes through it, so `fwide` tells it from a stream that is in use.
To refuse every unused stream would stop a C model with a rare output after some relaunch, so it is accepted where no C++ library is loaded. LLVM's library writes through the `FILE` from its own buffer, so there only `stdout` counts. That was not tried.
Standard error is no evidence: in `{ model | cat; } >log 2>&1` the rank has the file, and the rows take the pipe.

Python keeps no list of its files. The binding searches the collector's objects, and remembers a file for as long as it stays open.

## Always a spare
Nothing of Kedge's runs before a start-up routine, so only a second inode can survive it. A read-only mode would stop scripts that add a line, and not stop root.
[The second look](outputs-second-look.md#programs-that-empty-the-file) had guessed from the first run which programs need one. Now all have one, which doubles an output's writes and room. A withdrawn output's spare goes once a checkpoint without it is saved, so monthly files are not doubled for good.
A run that dies just then leaves that spare behind.

An edited or replaced output used to fail the restore. It cannot be told from an emptied one, so it now becomes a cut.

The first version synced the spare in `kedge_unprotect`, which is the way out when syncs hang. `close-after-withdrawn-output.sh` caught that.

## Whose file it is
A guardian could not use a ward's saved path, since a copy of the job would cut the original's file. The mark now has a hash of the store's place and of the directory of `kedge run`. If both are the same, the saved path is this job's.
The store alone would not do, since a user may copy only the run's directory.

With no proof, the guardian still joins the file at the saved path, to see whether a rank of this run owns it. If none does, or no file is found, the restore fails. So the leader need not list the unnamed outputs, as had been thought.
Writing this showed that an absolute name had always been trusted, even in a copy.

## A script out of sight
A script that holds the output from the start has made a file at its name before the first run. Without `kedge run`, that run now refuses any file that has neither Kedge's stamp nor a spare beside it. Those two tell it from a failed attempt's file, which was the earlier objection.

A script that begins to hold the file only at a later start leaves no trace. It has the same inode, opened in the same way, as a rank on a lost node, and one must reach the output while the other must not.

| Way | Why not |
|---|---|
| Finish the job in the old inode | A thawed rank then adds its rows to the result. |
| Let the name lead to a read-only copy | It lags by a checkpoint, no script could add a line, and root ignores the mode. |
| Allow outputs only under `kedge run` | It would close the case, but take outputs from every job that launches itself. |
