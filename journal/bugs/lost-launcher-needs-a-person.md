# The loss of `kedge run` needed a person, and nobody was told

Scripts: `lost-launcher-needs-a-person.sh`, `killed-launcher-leaves-no-drain.sh` and `suspended-launcher-keeps-its-model.sh` in `test/privileged/launch`, and `test/e2e/launch/nobody-is-told.sh`. A model found the first in 0.6.0.

**How it showed.** After a silent loss, `kedge halt` left all agents and ranks alive, and every rerun was refused.

**Cause.** The agents waited for the ranks to end, and nothing was left that would end them.

**Fix and cost.** See [the design](../losing-the-launcher.md), and that of [the hook](../telling-people.md).
