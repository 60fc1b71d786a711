# In a linked directory, `--watch` took the store for restart files

Script: `test/privileged/watch/watch-takes-store-behind-link.sh`.

A model found it, on the real programs at 02dcd426. Its class is WRONG, and its trigger is unusual. It is a regression of e38f9954; release 0.5.0 refuses the pattern.

**Promise.** A pattern that matches the store is refused.

**What the user sees.** With `--store "$PWD/run.0" --watch 'run.{step}/*'`, Kedge takes the store's own files for the job's input. Without `--check`, it then refused each real set for having fewer files than the store. No damage to the store was seen.

**Cause.** `begin` in internal/launch/watched/watcher.go matches the store, whose absolute path keeps the link, against a pattern that now starts from the real directory. watch-link-in-linked-directory has the same root.

**Fix.** Each directory above the store is compared with the pattern's by its real path.
