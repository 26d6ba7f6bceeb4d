# Rotating the cluster secret

## Problem

A change of the secret needed a stop of the whole cluster. A storage host with the wrong secret also answered `/readyz` with 200, because it started from its cache as it does while the control plane is down.

## Options

Only the first was built.

| Option | Result |
|---|---|
| Accept the new secret, then use it, then drop the old one, each by a rolling restart | Chosen. It changes no byte on the wire, and each restart proves its file. |
| Reload the file on a signal | etcd does not reload its authorities. Connections that the old secret has authenticated would also stay open, and a wrong file would show only at the next reconnection. |
| Two steps, with the new authority cross-signed by the old one | The MAC of a hello would need a second attempt, and an entry of the catalog's log two ciphertexts. |

`TestSecretRotatesUnderLoad` rotates 3 members, 14 servers with TLS and 3 proxies. Its first run checked 39,066 requests without a violation. The only refusals, 251, were requests to a proxy that had been killed.

## Readiness

A server that has loaded its state from the control plane has the right secret, and is ready without any message. Otherwise it pings up to 42 servers, and needs more acceptances than refusals and timeouts together.
A single refusal is not enough, because one wrong host would then block the start of every right one. A server that is down counts for neither side, so the first host of a stopped cluster is ready with any secret until others run.
