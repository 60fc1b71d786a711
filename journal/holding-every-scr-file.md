# Kedge holds every file of an SCR checkpoint

Up to 0.5.0, one link or one shared file made Kedge keep only a list of a checkpoint's files, and still call it durable. Testers, which were models, lost work that way to a purge, a flipped byte and the next checkpoint.

| Option | Why not |
|---|---|
| Fail such a checkpoint | SCR's default allows it. |
| Let the lowest rank hold a shared file | That file may be the whole job's state. So may a directory that all ranks route. |
| Let each rank hold the bytes that it wrote | Nothing says which those are. |

Chosen: all files at or below a path that several ranks routed are laid end to end, and each rank holds an equal share, in units of 4 MiB. At a restart each compares its share with the own paths.
If a file must be put back, its lowest rank creates it, and all fill it. `scr-shared-file-is-spread` removes, damages and cuts such a file.

A checkpoint's pause now includes one read of the shared files, spread over the ranks, and the nodes need room for them. That was not timed. `SCR_CACHE_BYPASS=1` gives the old speed, with no protection.
An export has a large shared file in pieces, named by their offsets.
