# A set-up is recalled after a library that it used and closed was mended

Script: `test/e2e/set-up/closed-library-set-up-stale.sh`. A model found it, as a tester.

**How it shows.** The relaunch has the old code's result, and ends with 0.

**Cause.** A memo lists the libraries that are loaded at the set-up's end.

**Fix.** A set-up is not remembered if the loader's count of unloads has risen during it. A file that it has loaded is now judged by the time of its last change, which a move sets too.

**Cost.** A set-up in which another library closes a plug-in, as MPI may at its first file, is computed at each launch. `kedge_error` says why.
