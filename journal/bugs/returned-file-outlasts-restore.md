# A restore gave up on a file that was back, while it was being read

Script: `returned-file-outlasts-restore`. A model found it.

**How it showed.** A file of the newest durable checkpoint had been away. Once it was back, each restore still called the checkpoint lost, and `--fall-back` went past it.

**Cause.** The search reads the whole file, and a restore waited for that only for `--restore-wait`, however well it moved.

**Fix.** The wait counts from the last byte that was read or written again. Searches also get their slots before a drain does.

**Test.** The script.

**Cost.** A restore waits for as long as such a file takes.
