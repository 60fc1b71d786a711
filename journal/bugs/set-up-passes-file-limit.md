# A set-up that is just over `ulimit -f` kills the rank

Script: `test/e2e/set-up/set-up-passes-file-limit.sh`. A model found it, as a tester.

**How it shows.** SIGXFSZ ends every launch, and the job ends with 70.

**Cause.** The limit was checked only when the memo needed more room, and it takes an eighth more than it needs.

**Fix.** It is checked before each write.

**Cost.** One `getrlimit` for each 256 KiB.
