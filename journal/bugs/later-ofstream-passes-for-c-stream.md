# An undeclared ofstream is accepted, and its rows are lost, if the rank already writes another output with fprintf

Script: `test/privileged/outputs/later-ofstream-passes-for-c-stream.sh`.

**Found by** a model, as a tester.

**Class:** LOSS. The trigger is an ordinary fault, in a program that breaks the rule to flush and declare a C++ stream, which Kedge says that it enforces.

**Promise:** Promise 15 covers the rows. docs/reference/outputs.md says that a C++ stream is refused until it is declared.

**How it shows:** A model writes `energy.txt` with `fprintf`. From step 2 on it also writes `ice.txt` through an `ofstream`. The steps 2 to 4 are saved while their rows are in its buffer. The rank is killed in step 5. The job resumes, ends with 0 and says nothing, and those rows are in no file.

**Cause:** `add_output` in client/c/outputs/output.c gives each new output the `by_stdio` of the rank. `may_hide_rows` in flush.c then trusts the stream until its descriptor moves, which takes a full buffer. The checkpoint stores that trust, so the next launch has it too.

**Release 0.5.0:** It loses those rows too, but did not promise a refusal.

**Suggested fix:** Do not save inherited trust in the mark, and let it lapse if the stream still has no orientation a call later, unless the program declares it.

**Fix.** None has been tried yet, and the script is expected to fail.
