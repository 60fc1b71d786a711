# The manual had no recipes for a campaign

Script: `campaign-recipes.sh`. A model that ported FESOM2 found no advice on monthly restarts, backups, branches, sharing or a new version of the model.

**How it showed.** Each could be done, but only by putting together facts from several pages and from `--help`.

**Fix.** [The recipes](../../docs/recipes.md). Running their first draft showed two mistakes in it. A rule can name at most 1,000 checkpoints, and `kedge keep` refuses a store that no agent has used, so a new job gives its rule to the agents.

**Test.** The script, which takes each command and the C code from the installed page, and compares each resumed job with an unbroken run.

**Cost.** None.
