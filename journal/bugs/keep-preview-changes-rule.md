# A preview of `kedge keep` shortened the rule

**Found by** a model that tested the operator's tools.

**How it showed.** Without `--yes`, the command replaced the rule, because nothing would have been deleted at that moment. Later
checkpoints paid for it.

**Cause.** It asked for a yes only if it had deletions to show.

**Fix.** Any rule that is shorter than the store's needs `--yes`.

**Tests.** The script.

**Cost.** A script that shortened the rule without `--yes` must now give it.
