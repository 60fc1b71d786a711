# A job was never again advised to checkpoint

Script: advise-goes-silent. A model that tested the client libraries found it.

**How it showed.** An agent froze during a call and was restarted. From then on `kedge_advise` gave no advice, and the job did not hear `kedge halt`.

**Cause.** Advice is withheld until the agent has heard of the last call. Only a checkpoint call or a wait noticed that this agent was gone.

**Fix.** `kedge_advise` looks at the link, and reconnects without waiting, at most once a second while there is no agent.

**Test.** The script, which fails on 0.3.0. **Cost.** One `poll` in each call of `kedge_advise` and `kedge_status`.
