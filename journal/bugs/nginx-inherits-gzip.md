# nginx served gzip to clients that did not accept it

**Found by** a tester (a model), with the `gzip on` of Debian's `nginx.conf` and no fault.

**How it showed.** After a browser had requested an HTML object of 1,700 bytes, a client with `Accept-Encoding: identity` got 56 bytes of gzip.

**Cause.** The second server of `cdn.conf` inherited `gzip on`. The first one cached its output under a key without `Accept-Encoding`.

**Fix.** Both servers set `gzip off`. They also turn off `charset` and `expires`, which rewrite `Content-Type` and `Cache-Control`, and `proxy_cache_use_stale`,
which serves expired entries. The `nginx.conf` files of Debian 12 and conda-forge set only `gzip` of these four. Optional modules, such as `gunzip`,
are not turned off, because a build without them rejects the directive.

**Cost.** nginx compresses nothing. Upload compressed objects with `Content-Encoding` instead.

**Tests.** `TestCDNInheritsNoResponseFilters` and `TestCDNDoesNotInheritUseStale`.
