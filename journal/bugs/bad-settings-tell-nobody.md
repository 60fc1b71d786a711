# A mistake in the settings sends no event

Script: `test/e2e/launch/bad-settings-tell-nobody.sh`, which is expected to fail. A model found it.

**How it shows.** With `--notify` on the command line, a mistyped key in the file of settings ends the next `kedge run` with 2, and sends no `cannot-start`. A bad value, a missing file and a malformed flag send none either, though a bad `--deadline` does.

**Cause.** The file and the flags are parsed before the code that reports a failed start is reached.

**Fix.** None has been tried yet. This one is proposed. Report every error of `kedge run` from one place, with whatever `--notify` and `--store` have been read by then.
