# Root locked a user out of their archive

Script: `test/privileged/access/root-locks-owner-out-of-archive.sh`. A model found it in release 0.7.0, as a tester.

**How it showed.** Root's `kedge unpin` left log entries that the owner could not read.

**Cause.** The check went by `credentials.pem`, and passed if there was none.

**Fix.** It also goes by the owner of `log/` and of the store's directory.

**Cost.** An administrator must run the command as the owner.
