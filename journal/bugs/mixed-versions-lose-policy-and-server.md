# During an upgrade from version 1, a new policy closed a bucket, and a replaced server never returned

**Found by** a tester (a model).

**Symptoms.** After an upgraded proxy stored a policy with `s3:GetObjectAttributes`, old proxies answered every anonymous GET with 403. A server that was replaced before its first start of
the new release waited for `node add` forever, although its disk was needed.

**Causes.** The old release discards a policy with an unknown action. It also wrote no `IDENTITY` file, so its directory looked empty.

**Fixes.** The two new actions get 501 at cluster version 1. A directory with a store takes the newest node of its name, removed or not, and then the identity in the store's own record.

**Cost.** None.

**Tests.** `TestReplacedServerWithoutAnIdentityFileServesItsStore`. The check of policies has ended with the operation at version 1.
