# Temporary credentials

## Problem

Every job needed a permanent access key, and creating one needs the cluster secret, which also exports all other secrets. A key costs an entry in the catalog's log, so keys cannot be created per job.

## Where a session's authority comes from

| Option | Result |
|---|---|
| A record in the catalog | Rejected without a trial. Each session would be a write to etcd and the log, and would fail while the control plane is down. |
| A token with a MAC under the cluster secret | Rejected. A rotation of that secret would end all sessions, or wait 12 hours for them. |
| A token with a MAC under the parent key's secret | Chosen. The request looks up the parent as it would a permanent key, so revocation, expiry and the check before a commit apply unchanged. |

The holder of the parent's secret can thus forge sessions of that key, with any name and expiry. They give it nothing beyond the key. For a role, the operator discards that secret, so the subject in the audit trail is the issuer's.

The prefix of the access key ID selects the path. Trying the catalog first was rejected, because a proxy without a lease may not report a key as missing.

## Permissions

One permission used to cover uploads, tag updates, ACLs and aborts, and one all settings of a bucket. A policy that named `s3:PutObject` would then have allowed a tag update, and tags can make a lifecycle rule delete an object.
Each action name of AWS therefore has its own bit. A bit without a name cannot be allowed, and a test requires that `s3:*` covers all bits. Two requests had an effect beyond their action, and now need a second one: an upload with tags, and CreateBucket with a public ACL or tags.

## What the library does not do

go-oidc keeps an issuer's keys until a token with an unknown key arrives, so a withdrawn key would have stayed valid. It also fetches the keys for every such token, which anyone can send. The proxy therefore repeats the discovery after 10 minutes, and sends an issuer at most 2 requests a second.

## Cost for permanent keys

Allocations per request in `GOGC=off go test ./internal/proxy/s3 -bench BenchmarkServer -benchtime 20000x`, on each commit and its parent:

| Change | GetTile | PutTile | PutTagging |
|---|---|---|---|
| One bit per action | 2.15 to 2.15 | 12.17 to 12.16 | 4.17 to 4.16 |
| Audit trail, off | 2.15 to 2.15 | 13.16 to 13.19 | 4.17 to 4.17 |
| Sessions | 2.15 to 2.15 | 13.16 to 13.17 | 4.17 to 4.16 |

The fractions are the setup of the connections. An unrelated commit between the first two rows added the allocation to PutTile.

The first request of a session on a proxy verifies its token and compiles its policy, with 244 allocations for one statement. Later ones find the session in a cache of 32 MiB without an allocation (`BenchmarkGetSession`).
