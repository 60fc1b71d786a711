# A C stream with no row yet is refused as a C++ stream, in a program that uses an ofstream for another file

Script: `test/privileged/outputs/c-stream-called-ofstream.sh`.

**Found by** a model, as a tester.

**Class:** PROMISE. The trigger is plain use. The test empty-c-stream-strands-job allows this refusal, since it comes before any save.

**Promise:** The manual of 0.5.0 showed an output that is opened with `fopen`, and this program ran there. The changelog speaks only of an output that may be open as a C++ stream.

**How it shows:** A C++ model echoes its settings through an `ofstream`, and closes that. It writes its output with `fprintf`, and the first row comes after the first checkpoint. Every launch is refused with "may have the output open as a C++ stream", and the job gives up with 70. The program has to be changed and built again.

**Cause:** `kdg_may_be_file_stream` in client/c/outputs/runtimes.c takes any stream with no orientation for a C++ one if the program has a symbol of `basic_ofstream`. `may_hide_rows` in flush.c then refuses it.

**Release 0.5.0:** It finishes with the right output.

**Fix.** Kedge now [looks for the C++ object](later-ofstream-passes-for-c-stream.md) that would own the stream. Under LLVM's library, every stream still needs the declaration.

**Since 0.6.0.** [The search for the owner has gone](../no-search-for-buffers.md). The model is refused before any save, and is told the call to add. The script then adds it, and asks for the same rows as before.
