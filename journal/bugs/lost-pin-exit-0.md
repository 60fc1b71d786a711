# Commands exited with 0 while a pin was lost

**Found by** a model that tested the operator's tools.

**How it showed.** A purge took an old pin from the store. Kedge listed it as lost, yet `kedge run`, `kedge drain --wait` and
`kedge clean` all succeeded.

**Cause.** The wait for the pins was satisfied by the flag that says that a checkpoint was once durable.

**Fix.** A pin must be secure, and its files must have been listed since the command was given. One that is not whole is searched
for once, and then fails the command by name.

**Tests.** `TestADrainFailsWhileADurablePinIsLost`, and the script.

**Cost.** These commands list the pins' files, and so wait while the store is down.
