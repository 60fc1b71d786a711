# A restore that Python refused kept the other ranks waiting

There is no script. A model that grouped the bugs by cause found it in the code.

**How it showed.** One rank's array had been rebound, so its `restore` raised at once. The others waited for the attempt's deadline, and got a timeout that did not name the cause.

**Cause.** The binding raised before it called the core.

**Fix.** It marks the region as refused and makes the call, so the round fails on all ranks with the reason. The region must then be protected again.

**Test.** `TestARestoreThatPythonRefusesFailsOnAllRanks`. **Cost.** None.
