# An unused C stream makes one call read all of a C++ program's memory

Script: `test/privileged/outputs/unused-stream-pause.sh`. A model found it as it tested [the fix that brought it](later-ofstream-passes-for-c-stream.md). Its trigger is plain use, and 0.5.0 does not have it.

**How it showed.** With 2 GiB of work arrays, a call that saves one number took 749 ms. It took 1 ms if the stream had had a row.

**Cause.** An `ofstream` has a `FILE` that it never uses, so Kedge looks for such an owner before it trusts an unused stream.

**Tried.** Leaving out the regions and fields was kept. That account has the two other ways, of which one lost rows and the other stopped right programs. A search after the call has returned was weighed too. By then an `ofstream` may have been closed, and its rows would pass as saved.

**Built, and undone.** The search left out every mapping of over 64 MiB. The script's call fell from 597 ms to 1 ms. But a model whose `ofstream` follows 128 MiB of work in one object was then no longer refused. After one kill it ended with 0, and lacked two of its four rows.

**Fix.** [No call searches for buffers](../no-search-for-buffers.md). In a process that has C++ file streams, a C stream for an output is refused until it is declared.

**Test.** The script now declares the output if its first call is refused, and both calls together must be brief. Release 0.6.0 fails it.

`unused-given-stream.sh` tries the way on for a file of `--output`.
