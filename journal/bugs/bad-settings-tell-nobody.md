# A mistake in the settings sends no event

Script: `test/e2e/launch/bad-settings-tell-nobody.sh`. A model found it.

**How it showed.** With `--notify` on the command line, a mistyped key in the file of settings ends the next `kedge run` with 2, and sends no `cannot-start`. A bad value, a missing file and a malformed flag send none either, though a bad `--deadline` does.

**Cause.** The file and the flags are parsed before the code that reports a failed start is reached.

**Fix.** An error from before the command starts now leaves through the same ending as any other. All flags and settings that can be read are read first, also those after the bad one, so `--notify` may stand anywhere.
