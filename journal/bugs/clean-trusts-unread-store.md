# `kedge clean` gave up the copies of absent nodes without reading the store's

Script: `clean-trusts-unread-store`. A model that tested the core read it in the code, and one that fixed the leader repeated it.

**How it showed.** Both holders of the newest checkpoint were down, and a byte of its file in the store had flipped. `kedge clean` succeeded, the holders returned and deleted their copies, and the job could not be restored.

**Cause.** The command read back only the checkpoints of which a live node had a copy, but it releases the copies of absent nodes too.

**Fix.** It also reads back each checkpoint whose copies are meant to stay on the nodes, whoever has them. Its help claimed that it read every pin. It never did, since no copy of an older pin is left to delete, and the help now says so.

**Test.** The script.

**Cost.** Where no live node has the last checkpoints, the command reads them from the store once.
