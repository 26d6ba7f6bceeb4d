# A key kept its old rights in running requests, and a claim could be overridden

**Found by** a tester (a model).

**How it showed.**

- `key import` gave a key a new secret and a narrower scope. Its unfinished PUT outside that scope still got 200, and its stream of events still named keys outside it.
- A CreateMultipartUpload whose tags arrived after `key revoke` created its upload.
- An OIDC token with a custom claim `AUD`, `EXP` or `SUB` was judged by that claim instead of the registered one.

**Cause.** The recheck of a running request was written when keys never changed, so it looked only for the ID and the expiry. The record of an upload is the one write without a client to check.
The OIDC library decodes claims with `encoding/json`, which ignores the case of names.

**Options.** Authorizing a change again with the new key would need every decision of its handler, such as those for the source of a copy and for each key of a DeleteObjects. Answering 403 after any
change of permissions would fail the uploads of a renderer whose key was narrowed to its own prefix, because no SDK retries a 403.

**Fix.** A change gets 403 if the secret differs, and 503 if the permissions do, so that its retry is authorized from the start. A reader of the feed has only one decision, which is repeated for each page.
CreateMultipartUpload checks its client after its body. A token is refused if a claim's name differs from a registered one only in its case. Cost: a comparison of the secret in each recheck.

**Tests.** `TestKeyThatIsRestrictedBeforeTheBodyChangesNothing`, `TestFeeds/import`, `TestCustomClaimCannotReplaceARegisteredOne`.
