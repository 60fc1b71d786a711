# One opener for the notes beside users' files

## The problem

Kedge leaves small notes beside a job's files, and believes them at the next launch. Project directories are often writable by a whole group. Each reader had to remember to check the owner, and two did not: [SCR's table](bugs/colleagues-scr-table-believed.md) and [VeloC's notes](bugs/colleagues-veloc-notes-believed.md).

Reading the rest for the same fault, a model found more:

| Where | What another user could do |
|---|---|
| The test for an edit, in both drop-ins | Replace the restart file itself. The table was the owner's, so the file passed for the owner's edit. |
| SCR's announcements | Have a real edit discarded. |
| The note of a watched job's first start | It had no check at all. |
| The refusal that a rank leaves for `kedge run` | End the job with a message of their choice. |
| The note of `kedge files` | Swap the file between the check of its name and the read. |
| Any note, under a umask of 002 | Write into the owner's own note. |

## The options

| Way | Outcome |
|---|---|
| Compare `st_uid` with `geteuid()` after `fopen` | This was the first form. It follows a link, hangs on a pipe, and refuses every note on a mount that shows its user under another ID. |
| Check the name with `lstat`, and then open it | The Go readers did that. The file can change in between. |
| Sign each note with the cluster's key | Not built. Ranks do not have that key, and old notes have no signature. |
| Open with `O_NOFOLLOW` and `O_NONBLOCK`, and judge the descriptor | Chosen. A link is opened with `O_PATH`, and read through that descriptor. |

The opener is `client/c/base/notes.c`, and Go calls the same code. It also makes new notes, so that only their owner can write them. A directory that holds only notes is closed to other writers too, since a note's name is part of what it says.

## What is left

A note that an earlier release left writable by the group is believed until it is next written. Someone who can write in the directory above can always delete a note, so every reader must be safe without one. They were already, since a purge does the same.

An open costs one more `fstat`. The probe for a mapped owner runs only when the owner differs.
