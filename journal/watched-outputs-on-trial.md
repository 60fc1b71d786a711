# A watched output is on trial after a restore

A tester, which was a model, let LAMMPS open its trajectory in its default mode, which empties it. Every saved frame was gone, and the job ended with 0.
A launch began with no marks, so it had nothing to compare the file with, and no copy to go back to.

| Option | Why not |
|---|---|
| A hard link as the copy | Truncation empties both names. |
| A second copy at all times, as the library's outputs have | It doubles the room for good, though a program opens its outputs when it starts. |
| Only notice, and end the job | The rows would still be gone. |

Chosen: a restore copies each output's saved rows to `.kedge-spare-*`. Before each save, an output on trial must still begin with them. Once it has a new record, the copy goes.
If the program has emptied it, the job ends with 70, and the next restore puts the copy in its place. If the job has moved it away or put another file there, as a script that rotates logs does,
the copy is kept aside and the log says so.

The copy is made before the program starts, so a restart takes longer by one synced copy of all outputs, unless the file system can clone. That was not timed. An output that the launch never
writes keeps its copy until the job ends. A program that empties an output later in its launch is not covered.
