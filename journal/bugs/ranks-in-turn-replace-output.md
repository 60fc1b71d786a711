# Ranks that took turns each began the output anew

A model found it in 0.5.0, on the real programs.

**How it showed.** Ranks name, append to and withdraw one output in turn. It has only the last rank's row. Status 0.

**Cause.** A rank knew only of the files that it had finished itself.

**Fix.** A rank that withdraws an output stamps it with its run and its count of calls. Another goes on from that file if no checkpoint call has come between, or if its own mark has all of the file. Otherwise it is refused, since a resumed run could not know. See [rule 6](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/ranks-in-turn-replace-output.sh` failed before the fix. `finished-outputs-follow-ranks.sh` adds resumes on other numbers of ranks, and caught a first version that kept the rows of a lost turn.

**Cost.** Each turn copies the file.

**Elsewhere.** Without attributes the stamp is a link, which stays in the output's hidden directory.
