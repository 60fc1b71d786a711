# output-copied-to-strangers-file

Script: `test/privileged/access/output-copied-to-strangers-file.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** In a sticky project directory, a colleague makes `.NAME.kedge-copy`. Kedge writes the private output into that file, and then fails. (`fs.protected_regular` was 0.)

**Cause,** by the finder's reading. client/c/outputs/aside.c:87 opens without `O_EXCL` or `O_NOFOLLOW`.

**Fix.** None has been tried yet, and the script is expected to fail.
