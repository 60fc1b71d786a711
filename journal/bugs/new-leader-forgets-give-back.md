# A new leader forgot that the job was given back

A model found it by reading. It was shown only with a scripted leader, since the real window is the moment in which the heir's agents end.

**How it showed.** The heir gave the job back, and so would leave with no drain. Its leader changed. The old allocation then asked to be released, and was, so [both sides could leave](both-sides-leave-hand-over.md).

**Cause.** Only the leader's memory had the heir's request.

**Fix.** It is an entry of the catalog. The old side's request needs none, since that side repeats it and stays until the store log has released it.

**Cost.** One Raft entry. A new epoch still would not know. By reading, the heir's agents have ended before they could start one.

**Test.** `TestANewLeaderKeepsTheDonorsThatWereGivenTheJobBack`, which failed before the fix.
