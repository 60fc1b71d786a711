# Who holds undrained work

**The problem.** A new allocation claims the store once the last one's lease has stood still for about 8 s, and then forgets that one's nodes. Keepers that stood still for 15 s lost a pin and the last checkpoint in that way, with no node lost. Three scripts showed it, on plain hosts and in Slurm. The only guard was in `kedge run`, only under Slurm, and it went by the job's notice, which names keepers only if they have the newest checkpoint.

**The rule.** The store log says that its allocation is one of keepers (`Ledger.keeping`). The cession and the keepers' own claims set that, and a claim that finds their lease ended clears it.

- Any agent that claims after such an entry lists the keepers as donors. Its restore waits `--restore-wait` for them, and any that wake later still bring their pins. This is in the claim, so it holds for every site and for agents started by hand.
- In Slurm, a start first asks whether the silent allocation still runs. If it does, and its voters' ports are not all closed, the start claims nothing. If Slurm has ended the keepers, the start ends their lease, and nothing waits for them.

**Options.**

| Option | Why not |
|---|---|
| Start as the keepers' successor on any site. | A successor never claims while the old voters might live. If the keepers' hosts are off, it would wait `--node-wait` and give up. |
| Wait `--restore-wait` before the claim. | Keepers that wake after the claim would still be turned away, and the restore would wait a second time. |
| Make a donor of every silent allocation with undrained work. | Every start after a crash on plain hosts would wait for dead nodes, and save only with the store's word for up to ten minutes. An allocation with a model may also still be running it. |
| In Slurm, wait only if the log shows keepers, an unfinished drain or an undrained pin. | This was built first. But the log has no word of saved checkpoints while the drain rests, or of any that a [cut-off allocation](bugs/cut-off-nodes-go-on-saving.md) saves. |
| In Slurm, wait before any agent starts, for keepers too. | Tried. It is safe, but the agents of a large job then start only once the keepers have woken. It stays for the other holders, which are not to be taken over. |

The chain's `FateOf` calls a job in `COMPLETING` alive, and a dead node can keep one there for long. So this rule has a question of its own, `MayRun`.

**What is left.** Without Slurm, a second `kedge run` still replaces a silent allocation that has a model, or that has shrunk. Nothing there can tell that from a crash.
