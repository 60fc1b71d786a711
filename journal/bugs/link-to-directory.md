# A link to a directory was saved without the files

Script: link-to-directory. A model that tested the launcher found it.

**How it showed.** With `--watch latest`, each checkpoint held the link's text alone, and was called durable.

**Cause.** Any link to a directory counted as a link, which is right only if something else saves the directory.

**Fix.** A link that a pattern names ends the job at the first set, unless it leads into the same set. The message says to watch the directories too,
which makes the link a pointer. Following it was rejected: a restore would have to make directories that no pattern names.

**Test.** The script.

**Cost.** Such a job needs a second `--watch`.
