# PBS

`kedge run` ignored `PBS_NODEFILE`, and ran a job of many nodes on the first. No PBS was at hand, so the facts come from OpenPBS's source and manual pages, sites' guides and published outputs of `qstat`. `pbs-example.sh` runs the shipped script against an imitation.

| Question | Finding | Choice |
|---|---|---|
| The file's form | `pbs_resources(7B)`: each chunk's host, once for each of its `mpiprocs`. | The distinct names are the hosts, and the lines give the default number of ranks. One host runs as before, with no shell. |
| Starting agents | `pbs_tmrsh.c` passes its arguments to `tm_spawn` with no shell, and forwards no input. | `ssh`, since an agent ends with its input. |
| The deadline | `qstat -f -F json` has `stime` and `Resource_List.walltime`. `stime` is a date with no zone, or Unix seconds on an execution host. | Both forms are read, once. `resources_used.walltime` is only updated now and then, so it would put the end too late. If `qstat` fails, the log asks for `--deadline`. |
| A node's death | PBS ends the job unless it has `tolerate_node_failures=all`. | The script sets it. |
| The next job | A script that resubmits on status 75 would also undo `kedge halt`. | The user chains jobs with `depend=afternotok`. |

A rehearsal takes nothing from PBS, since ranks started through ssh would be outside its confinement.
