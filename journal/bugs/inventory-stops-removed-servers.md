# `node apply` stopped removed servers whose fragments were needed

**Found by** a tester (a model).

**How it showed.** `node replace` removed five running servers. During the rebuild, `node apply` ran with an inventory that still listed them. It added five new nodes on their addresses, the servers exited and asked
for empty directories, and 60 of 60 GETs failed.

**Cause.** The validation of a node ignored every removed node, also one that a partition still lists.

**Options.** Refusing the address in every command until `safe-to-destroy` succeeds would block the successor of a lost disk, which the rebuild may need as its destination. Refusing it only while the server answers
would let an unedited file take over a machine that is restarting.

**Fix.** `node apply` refuses the address of a removed server that a partition lists. `node add` and `node update`, in which the operator names the address, refuse it only while that server answers.

**Test.** `TestAddressOfANeededRemovedServerIsNotReused`.
