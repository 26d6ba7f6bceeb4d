# Where multipart uploads keep their state

## Problem

Proxies are stateless and the control plane is not on the data path, yet any proxy must be able to continue, complete or
abort an upload. The store has no transactions and no conditional writes. The options below were reasoned about, not measured.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| The list of parts | One record that each UploadPart updates: concurrent parts would overwrite each other | Each part is its own object, and the record never changes |
| How Complete finds the parts | A listing, which is only needed for parts that the client did not name | One metadata read per named part, 32 at a time |
| A repeated Complete | Keeping the finished record, which needs its own expiry | The object's attributes hold a digest of the upload ID and the part list. A request that fails succeeds if the current object has its digest |
| Telling an orphan part from a new one | An age limit | The record is written first and deleted first, so a quorum's "not found" for it is proof. Any other error deletes nothing |
| `partNumber` on a read | All part sizes in the attributes: 40 kB at 10,000 parts, with every read | Runs of equal sizes, about 10 bytes for the usual upload. Above 128 runs the sizes are dropped, and `partNumber` gets 501 |
| The upload ID inside a key | Hexadecimal: ListMultipartUploads with the delimiter `0` would split inside it | Half-bytes as UTF-8 continuation bytes, in which no valid delimiter can match |
