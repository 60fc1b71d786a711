# An SCR checkpoint with a link to a routed path is called durable, and cannot be restarted

Script: `test/privileged/scr/scr-link-to-routed-path-dangles.sh`.

A model found it. The class is PROMISE, and the trigger is plain use. Release 0.5.0 had it too, and 6e3df0e5 misses this kind of link.

Kedge promises that an SCR program needs only relinking, and that a durable checkpoint restores.

The program routes "state.1" and "latest", and makes the second a symbolic link to the path that it was given for the first. The checkpoint succeeds, but "latest" leads into `.kedge-new/TOKEN`, which is gone, and the restart fails. A link with the bare name "state.1" makes the checkpoint fail instead, since the two are staged in different directories.

`hand_link` in client/scr/dataset.c and `move_file` in client/scr/place.c keep a link's text as it is, even if it names the staging directory.

**Fix.** Before the checkpoint is saved, a link into its staging directory is made to lead to that file's own path, which is what the real library would have returned. A link to the bare name of another of the rank's routed files is accepted too. With `SCR_CACHE_BYPASS=0`, nothing has changed.
