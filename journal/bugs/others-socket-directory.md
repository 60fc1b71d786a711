# No job started if `/tmp/kedge-UID` was another user's

A model found it. [Finding the right agent](../sockets.md) has the cause, the fix and the other ways.
