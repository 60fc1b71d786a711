# A semicolon cut a command in the file of settings

Script: `test/e2e/launch/semicolon-cuts-notify.sh`. A model found it in an independent trial of release 0.7.0.

**How it showed.** `notify = first ; second` ran only the first command, with no word.

**Cause.** A semicolon after a space begins a comment, as in other INI files.

**Fix.** An unquoted value of `notify`, `check` or `shell` with such a semicolon is refused, and the message asks for quotes. Other settings keep their comments.
