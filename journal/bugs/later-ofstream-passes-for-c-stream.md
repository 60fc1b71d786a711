# An undeclared ofstream is accepted, and its rows are lost, if the rank already writes another output with fprintf

Script: `test/privileged/outputs/later-ofstream-passes-for-c-stream.sh`.

**Found by** a model, as a tester.

**Class:** LOSS. The trigger is an ordinary fault, in a program that breaks the rule to flush and declare a C++ stream, which Kedge says that it enforces.

**Promise:** Promise 15 covers the rows. docs/reference/outputs.md says that a C++ stream is refused until it is declared.

**How it shows:** A model writes `energy.txt` with `fprintf`. From step 2 on it also writes `ice.txt` through an `ofstream`. The steps 2 to 4 are saved while their rows are in its buffer. The rank is killed in step 5. The job resumes, ends with 0 and says nothing, and those rows are in no file.

**Cause:** `add_output` in client/c/outputs/output.c gives each new output the `by_stdio` of the rank. `may_hide_rows` in flush.c then trusts the stream until its descriptor moves, which takes a full buffer. The checkpoint stores that trust, so the next launch has it too.

**Release 0.5.0:** It loses those rows too, but did not promise a refusal.

**Fix.** No stream is trusted for another's sake any more. An unused `FILE` in a program with C++ file streams is C's only if no `basic_filebuf` in the process's private memory points to it.

| Way | Verdict |
|---|---|
| Let trust lapse after one call | That call's rows are still lost, and a C stream with rare rows is refused. |
| Refuse every unused stream | It [strands a job](empty-c-stream-strands-job.md) at its second month, and [refuses a program of 0.5.0](c-stream-called-ofstream.md). |
| Look for the owner | Chosen. The layout is part of libstdc++'s ABI. Memory that cannot be searched, or a chance likeness, gives a refusal and no loss. |

**Cost.** The first call that finds such a stream unused reads all of the rank's private memory that is in use, but for its regions and dense fields. A declared stream is never searched for.
At first it read the fields too. With one of 2 GiB, on a busy machine, three such calls then took 1.27 to 1.40 s of the thread's time, and other calls about 0.4 s. They now take 0.42 to 0.54 s.
Other memory still costs about 0.45 s for each GiB, with no bound. To stop at a bound would refuse a large job at its second month.

**Since 0.6.0.** [That search has gone](../no-search-for-buffers.md), and the model is refused at its first call.
