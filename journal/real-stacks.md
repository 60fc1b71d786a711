# Real PBS, NFS, ssh and Intel MPI

These four were only imitated, or never tried. An imitation has the habits that its author knew of, so a model that wrote none of the product's code ran the real programs. All nodes were on one machine.

## Intel MPI and ssh

conda-forge has only the runtime, `impi_rt` 2021.17.0, with no headers or compiler wrappers. So `heat.c` was compiled with MPICH 5.0.2's headers, whose binary interface is the same, and linked with Intel's library. The Fortran, SCR and VeloC libraries were not tried with it.

Each run computes without end, loses a node with its disk, and resumes on a spare. Its digest must equal an unbroken run's, and only the lost node's ranks may move.

| Launcher | Digest | Placement | Script |
|---|---|---|---|
| Open MPI 4.1.4 through OpenSSH 9.2 | Right | Right | `test/privileged/launch/mpirun-through-sshd.sh`, in the CI |
| Intel's `mpirun` through OpenSSH | Right | Right | `test/measure/intel-mpi.sh` |
| `srun --mpi=pmi2`, Slurm 22.05 | Right | Right | The same |
| Intel's `mpirun` in Slurm | Right | **Wrong** | The same |
| Intel's `mpirun` in OpenPBS, through `pbsdsh` | Right | Right | By hand |

The first form of the script compared only digests, and called all of them right. A restore gives a rank its bytes wherever it runs, so a digest cannot show a wrong placement. With the second check, Kedge had planned `n0, n4, n2, n3`, and the ranks ran on `n0, n2, n3, n4`. MPICH had [the same fault](placing-ranks-under-slurm.md). Its cure does not carry over: Intel puts its extra arguments before `--nodelist`, so a prefix of `sh -c` swallows that option. Kedge now keeps the nodes in order for that launcher, and the ranks run where it has planned.

## OpenPBS

OpenPBS 23.06.06, at commit cd7ab5ed, builds on Debian 12 in two minutes. Its `make install` writes to `/etc/profile.d` and `/lib/systemd` whatever the prefix, so install it in a mount namespace. `test/measure/pbs.sh` runs the unchanged `job.pbs` as an ordinary user.

The imitation was right about the node file, and about `qstat -f -F json`. A spare replaced a killed node under `tolerate_node_failures=all`. With a wall time of 60 s the job stopped at 55 s with status 75, and the job that depended on it resumed from that step. When the first node was killed, PBS requeued the job, which resumed on other nodes from its last saved step.

| What the imitation lacked | What follows |
|---|---|
| `qdel` sends `SIGTERM` to every process of the first node, and `SIGKILL` 10 s later. The status is 271, whatever the script's was. | The model takes no last checkpoint, and a large drain is cut short. The manual now says to use `kedge halt`. |
| `afternotok` is met by any status but 0, so also by that of a halt. | The manual now says to delete the next job first. |
| A job that has lost a node stays in state E for 40 s or more after its script ends. | The next job waits that long. |
| Agents start through ssh, so PBS does not know them. `pbs_release_nodes -j JOB NODE` works for the job's owner, frees the node at once, and rewrites the node file, but the agent there lives on. | A job that shrinks under PBS must end its agent first. |

## NFS

`test/measure/nfs.sh` boots five of Debian's 6.1.197 kernels under QEMU 7.2's software emulation: a server with nfs-utils 2.6.2, and four clients. They share the host's `/usr` through 9p, so no image is built, and all are up in 16 s.

| Part | Version 3, default options | Version 4.2, `lookupcache=positive` |
|---|---|---|
| The store's suite, of 15 | 12 pass | 14 pass |
| 300 races to create one name | One winner each, 155 to 145 | One winner each, 151 to 149 |
| 600 replacements of one file, each read back | None torn; 21 reads and 2 writes got `ESTALE` | All whole |
| A job loses a host, then the server loses power, and then all nodes' disks are wiped | The same, within 32 s | It saved throughout, drained again within 27 s of the server's power-on, and resumed with the right bytes |

The suite's failures had one cause. A client renames a file that is deleted while open to `.nfs` and a number. A listing then shows that name, and the directory cannot be removed yet. Every reader of a listing in the product ignores names that it does not know, so nothing was lost.

After [the fixes](stores-without-links.md#nfs), 14 of the 15 pass on both versions, and none of 600 racing replacements on version 3 got `ESTALE`. The job on version 3 ran then. `kedge doctor` warned of the first mount, and passed the second. The test that is left expects a directory to go while the same client has a file open in it, which NFS cannot do.

The races passed even without `lookupcache=positive`, which shows little: a client's own attempt to create a name refreshes what it remembers of that directory. The option is for a node that only reads. Each round of the races took about a second, since a client that waits for the other's name may list its cache.
