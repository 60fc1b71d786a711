# Finding the right agent

The default socket was one for each user and node. A second job's rank used the first job's agent, restored its state,
and overwrote its checkpoints.

**The socket's name is a hash of the store's name**, and the handshake compares the stores too, since a socket can be
named by hand. The name is made absolute and clean as text. Resolving links in the rank would make every `kedge_open`
touch the store, and restores from the nodes must go on while it hangs. So only the agent resolves, only when the two
names differ, and once for each. A rank that knows the store through a link misses the hash: after its 5 s wait it tries
the node's only agent, and the handshake decides. A rank that names no store takes the only agent at once, as programs
always have, and is refused if there are two. The name travels in a memfd, since a path can be longer than a message.

**Cleaners.** systemd-tmpfiles spares sockets that `/proc/net/unix` lists, but ours was bound through `/proc/self/fd` to
allow long paths, and so was listed under that name. Paths that fit are now bound as they are. Other cleaners have no
such rule, so the agent also looks every 2 s and binds again. The mode is set on the socket before the bind: a test once
saw 0755 between the bind and the chmod.

logind's RemoveIPC empties `/dev/shm`. A rank kept its deleted staging directory, and never saved again. Now that one
checkpoint is skipped, by cause, and the next makes a new directory.

**When `/tmp/kedge-UID` is another user's** (`others-socket-directory`). Whoever has that UID in a user namespace leaves such a directory, and only root can remove it. No job of that UID could then start
without `--socket`, nor without `--dir` for `/var/tmp`. Of eight names, agent and rank now both take the first that is the user's, or else the first that is free. The first half keeps a node's copies in sight when
the stranger's directory goes. An abstract socket has no such trouble, but a rank in a container with its own network could not reach it. A socket straight in `/tmp` would not have helped `--dir`.
