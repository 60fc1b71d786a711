# The newest durable checkpoint is lost, and an older one is whole. No restore takes that unasked,
# and the status, the plan and the launcher all say so. Step 0 stands for none.
agents A a b c
launch
save 1 durable
save 2 durable
choices
> status 2, plan 2, launcher 2 of 2

agents A a b c
kedge clean
rot 2
kedge verify 2
list
> 1 durable
> 2 lost
choices
> status 0, plan 0, launcher 0 of 0
launch
> job "job" has saved, but cannot be restored: checkpoint 547680000000002, the newest that was durable, is lost or was passed over, and nothing older is taken unasked; it is found again if its files, or the nodes that saved it, come back. You can go back with `kedge rollback ID` (see `kedge list`), or start over with `kedge reset`

kedge rollback 1
choices
> status 1, plan 1, launcher 1 of 1
launch
> restored 1
