# The library's side of a pin that reached no agent

Script: pin-reaches-no-agent. A model that reproduced the known bugs wrote it.

**How it showed.** A rank made a `KEDGE_PIN` call as its agent hung and died. The job finished on a spare with exit status 0, no pin, and no record of the miss.

**Cause.** Only agents remembered pins, and a call that has a ticket does not wait for its agent.

**Fix.** Rank 0 makes a file for each pin call in the directory that `KEDGE_UNHEARD_PINS` names, and deletes it only once the agent's status shows that very call saved.
`kedge run` judges the files that are left. A thread of its own makes them, so the call still never waits for the store.
The first design made a file only when the agent had not heard the call in time. That misses an agent that hears and then freezes.
Python, and `kedge files save`, used to turn a pin that they refused into a plain skip. They now pass the step and the flag with `kedge_skip_call`.

**Test.** `TestAPinIsNotedUntilItIsKnownToBeSaved`, and the script.

**Cost.** One file is made and deleted for each pin. A pin that only other ranks than rank 0 ask for still depends on their agents.

**Closed.** [A pin is now recorded before its call returns](../owed-pins.md), which replaces this fix and covers what it left open.
