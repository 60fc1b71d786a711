# A job waited for the store at every change of allocation

These scripts guard a feature, and no bug. A model wrote them with it. [changing-allocation.md](../changing-allocation.md) and [chains-in-slurm.md](../chains-in-slurm.md) have the design.

| Script | What it shows |
|---|---|
| `hand-over-outputs.sh` | An output has each step once, also after the old launcher is killed. |
| `hand-over-watched.sh` | A watched program is handed over, and never runs twice at once. |
| `hand-over-other-count.sh` | Blocks go to more nodes, and to fewer. |
| `hand-over-heir-thaws.sh` | An allocation that thaws after losing the job does it no harm. |
| `same-nodes-drains-pins.sh` | A stop on the same nodes still drains a pin, and a step that the rule names. |
| `chain-hands-over.sh` | The example keeps its options, and does no step twice. |
| `chain-leaves-no-orphan.sh` | No successor outlives a requeue, `scancel` or a killed launcher. |
| `chain-outlives-successor.sh` | A successor that is refused or killed does not end the chain. |
