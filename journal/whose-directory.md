# Whose directory it is

Kedge takes over two kinds of place by name. The user names some: `--dir`, `--store`, a socket's directory. Kedge names the others: a store's
home on a node, a secret. `vfs.CheckOwn` calls them shared and private.

- A private one is the user's, is no link, and is closed to others. For a file, a directory above it may do the closing.
- A shared one is the user's or root's. If others can write in one of the user's, it gets the sticky bit, so that they can add names but
  cannot replace ours. Root's is refused only if all users can write in it and it is not sticky.
- On the way to either, a name in a directory that all can write to must be the user's or root's. Links are followed by the same rule.

## Turned down

- **Every ancestor must be the user's or root's**, as sshd demands. A project's space on a cluster usually belongs to its leader and is
  writable by the group, so this would refuse most real stores. The owner of such a space can still move a store away. That is a choice that the
  user has made, while a name in `/var/tmp` is anybody's to take.
- **Refuse any directory that the group can write.** With umask 002, `mkdir checkpoints` makes one. The sticky bit gives the same safety and refuses nobody.
- **Trust user 0 alone.** In a user namespace, root's files belong to `nobody`. The owner of `/` stands for the administrator.
- **A private token.** Prometheus reads `--token-file` as another user, so the token only has to be safe from change.
