# The procedure for losses could delete an object that a client had written again

**Found by** a tester (a model), from the documents.

**How it showed.** `list-unreadable` names a lost tile, a renderer overwrites it, and the operator then deletes the key or uploads an older copy. In a versioned bucket the version ID prevents that.

**Cause.** A line had nothing that a conditional request could name.

**Fix.** Each line has the ETag of the lost version, and the procedure sends it as `If-Match`. An upload of the same bytes has the same ETag, so the procedure also says to pause such clients.
A command that deletes by the internal version would close that case too, but it would bypass the checks of the proxies.

**Test.** `TestDeletionOfAListedObjectSparesItsOverwrite`.
