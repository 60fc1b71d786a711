# Full nodes on 96 machines

**The question, written before the run.** Is the cost of full nodes now flat from 4 machines to 96? [Release 0.5.0](is-the-cost-flat.md) lost 2.6-2.8, 3.6-4.4 and 7.0-8.5% on 4, 24 and 96,
and 5.9 points of the last were idle agents and the drain. Since then a rank [lends its core](a-save-on-full-nodes.md), an idle agent is [hushed](a-hushed-agent.md), and the drain [rests](a-drain-that-rests.md).
The target is 2% on 96. One machine cannot say, because the growth comes from waiting for the worst of many machines that are not alike. And does `kedge plan` still predict it?
