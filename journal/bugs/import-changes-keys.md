# `key import` changed keys that other code took for immutable

**Found by** two testers (models). The last two rows came from reading the code.

**How it showed.**

| Trigger | Result |
|---|---|
| An import replaces a secret while a proxy is cut off from the control plane and five servers | The proxy accepts the old secret in 80 of 80 reads |
| A backup, an import, a rotation of the cluster secret, and a restore | The old secret works again, and the new one does not |
| An import of an ID whose revocation has failed to reach the log | The command succeeds, and the key does not exist |
| A proxy starts from a cache file with an unlogged revocation, whose ID has been imported since | The proxy revokes the imported key |
| An interrupted import is completed after a revocation of its key | The key works until the next entry |

**Cause.** The catalog was designed for keys that are created once and revoked once. A copy with the ID of an undecryptable key therefore supplied its secret, two entries with the same IDs counted as one change,
and a revocation commuted with everything. The import also stored no second entry, which a proxy without a lease relies on.

**Options.**

- A new member with a revision would be refused by the previous release, in etcd, backups and exported files, and would protect nothing until the cluster version has risen.
- A hash of the secret in the log would let a reader of the disks search for a weak imported secret.
- The sequence number of a copy shows whether it precedes an entry, but not whether it precedes a change within a snapshot.
- Refusing to import a revoked ID would break a failback, which imports all keys of the other cluster.

**Fix.** The creation time, which the log has in the clear, identifies the secret: an import that stores another secret gives it a random fraction of a second. A secret is adopted, and two changes are the same, only if all
clear fields are equal. An import first ends any reservation and logs any revocation, and ends with a second entry. etcd records the IDs that it has revoked, so a proxy repeats a revocation only to a control plane
that does not know of it. A reservation no longer stores a key that has an unlogged revocation.

**Cost.** An import stores two more entries. After any change of a key and a rotation, the restore of an older backup needs the earlier cluster secret or a proxy's copy.

**What remains.** If the previous release has replaced only the secret of a key, no clear field shows it, so a backup from before that import must not be restored after a rotation without the earlier cluster secret.
A revocation that was unlogged in a backup or a cache file still removes a later import of its ID when that file meets a restored control plane. That error is on the safe side, and another import corrects it.

**Tests.** `TestRestoreAfterARotationRevivesNoReplacedSecret`, `TestImportsOfTwoSecretsAreDifferentChanges`, `TestEarlierRevocationDoesNotUndoAnImport`, `TestInterruptedImportDoesNotUndoARevocation` and
`TestLookaheadPassesNoCompletedWithdrawal/import`, and the expected failure `TestKnownIssueRestoredRevocationRemovesALaterImport`.
