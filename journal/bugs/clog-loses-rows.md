# An output that is written through std::clog or std::wcout loses its saved rows

Script: `test/privileged/outputs/clog-loses-rows.sh`.

**Found by** a model that tested the system.

**Class.** LOSS. The trigger is one crash, in an unusual program.

**Promise.** outputs.md: a C++ stream is refused until the program declares that it flushes it. Promise 15 says that an output has the rows that it had at the checkpoint.

**How it shows.** A model turns `sync_with_stdio` off, reopens standard error on its output's path, and writes to `std::clog`. Two checkpoints are saved, and it crashes. The resumed job ends with 0, and lacks the rows of both steps. The same goes for `std::wcout` on standard output. With `std::cout`, all rows are there.

**Cause.** `flush_stream` in client/c/outputs/flush.c never takes standard output or standard error for a C++ stream. `flush_gnu` in runtimes.c flushes only `std::cout`.

**Release 0.5.0** has it too.

**Fix.** If an output is standard output or standard error, each call also flushes `std::clog`, `std::wcout` and `std::wclog` of GNU's library. `std::cerr` flushes itself.

**Test.** The script, which failed before the fix.

**Cost.** Three more flushes at such a call.
