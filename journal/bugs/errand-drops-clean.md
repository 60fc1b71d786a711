# An errand dropped `--clean`

Script: `test/e2e/launch/errand-drops-clean.sh`. A model found it by reading, and another showed it on the real programs.

**How it showed.** `kedge run --clean -- kedge verify` gave 0, and left the copies.

**Cause.** `keepToErrand` dropped the flag as it does the setting.

**Fix.** It keeps one from the command line.

**Cost.** None.
