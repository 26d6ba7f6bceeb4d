# A cache for public tiles that `ecstore notify --purge` keeps current. docs/user/cdn.md explains it.
vcl 4.1;

import directors;
import purge;
import std;
import vtc;

# A probe cannot use the admin port. A running proxy refuses this invalid path at once, without a line in its audit trail.
probe default {
    .url = "/%";
    .expected_response = 400;
    .interval = 1s;
    .timeout = 2s;
    .window = 3;
    .threshold = 1;
    .initial = 1;
}

backend proxy_0 { .host = "127.0.0.1"; .port = "9000"; .connect_timeout = 1s; }
backend proxy_1 { .host = "127.0.0.1"; .port = "9001"; .connect_timeout = 1s; }

# The machines that run `ecstore notify`.
acl purgers { "127.0.0.1"; }

sub vcl_init {
    new proxies = directors.shard();
    proxies.add_backend(proxy_0);
    proxies.add_backend(proxy_1);
}

sub vcl_recv {
    if (req.method == "PURGE") {
        if (client.ip !~ purgers) {
            return (synth(403));
        }
        # The fetches of a busy URL never pause. One that is older than this purge, and outlasts the delay, is cached for only 1 s.
        if (req.restarts > 3) {
            vtc.sleep(1.5s);
            return (purge);
        }
        # With this age limit no earlier entry is a hit, so the lookup waits for a fetch in progress. That fetch may have read
        # the old version, and `return (purge)` would skip it.
        set req.ttl = 0.001ms;
        set req.grace = 0s;
        # The fetch may be for another Origin.
        set req.hash_ignore_vary = true;
        return (hash);
    }
    if (req.method != "GET" && req.method != "HEAD" && req.method != "OPTIONS") {
        return (synth(405));
    }
    # Varnish would read a large response at full speed, and hold it in memory for a slow viewer.
    if (req.restarts > 0) {
        set req.backend_hint = proxies.backend(by=URL, alt=std.integer(req.http.X-Fetch-Retries, 0));
        return (pipe);
    }
    # List the buckets for which `ecstore notify` runs. Nothing would purge the others.
    if (req.url !~ "^/(tiles)/.") {
        return (pass);
    }
    # A purge names one URL for each key, so only that URL may be cached: it has no query, and no byte that can be encoded in two ways.
    # The other requests have answers that depend on further headers.
    if (req.method != "GET" || req.url ~ "[^A-Za-z0-9/._~-]" ||
        req.http.Authorization || req.http.Range || req.http.If-Match || req.http.If-Unmodified-Since ||
        (req.http.If-Modified-Since && !req.http.If-None-Match) ||
        req.http.X-Amz-Checksum-Mode || req.http.X-Amz-Object-Attributes) {
        return (pass);
    }
    return (hash);
}

# The first segment of the path is the bucket, so one purge reaches the entries of all host names.
sub vcl_hash {
    hash_data(req.url);
    return (lookup);
}

# A lookup stops waiting as soon as one fetch has finished. Only a plain miss shows that no other one is in progress.
sub vcl_hit {
    if (req.method == "PURGE") {
        purge.hard();
        return (restart);
    }
}

sub vcl_miss {
    if (req.method == "PURGE") {
        purge.hard();
        if (req.is_hitmiss) {
            return (restart);
        }
        return (synth(200, "Purged"));
    }
}

sub vcl_backend_fetch {
    # A retry goes to another proxy. On a saturated link the first bytes of a download take long, so it waits longer.
    set bereq.backend = proxies.backend(by=URL, alt=bereq.retries);
    set bereq.first_byte_timeout = 12s;
    if (bereq.retries > 0) {
        set bereq.first_byte_timeout = 90s;
    }
    # A download that waits for its storage servers then sends a byte every 5 s.
    set bereq.http.X-Ecstore-Heartbeat = "1";
    if (!bereq.uncacheable) {
        # With a host name under the proxies' --domain, the same path would name another object.
        set bereq.http.Host = "ecstore";
        unset bereq.http.If-Modified-Since;
        unset bereq.http.If-None-Match;
        unset bereq.http.X-Amz-Tagging-Directive;
        set bereq.http.X-Fetch-Start = std.real(time=now);
    }
    return (fetch);
}

sub vcl_backend_response {
    # Even without http_gzip_support, Varnish would refuse an object of two gzip members. It also removes the encoding of a HEAD.
    set beresp.filters = "";
    if (beresp.http.Content-Encoding) {
        set beresp.http.X-Fetch-Encoding = beresp.http.Content-Encoding;
    }
    if (beresp.status == 503 && bereq.retries == 0) {
        return (retry);
    }
    # 10 MB or more. vcl_deliver restarts the request.
    if (bereq.method == "GET" && beresp.http.Content-Length ~ "^\d{8}") {
        return (error(599));
    }
    if (bereq.uncacheable) {
        return (deliver);
    }
    # Tags change more often than tiles, and purge nothing.
    unset beresp.http.X-Ecstore-Tagging;
    unset beresp.http.X-Amz-Tagging-Count;
    # The lifetime only bounds the age of a tile while purges do not arrive. Cache-Control is for the browsers, which no purge reaches.
    set beresp.ttl = 1h;
    # A purge may have stopped waiting for this fetch.
    if (std.real(time=now) - std.real(bereq.http.X-Fetch-Start, 0) > 1) {
        set beresp.ttl = 1s;
    }
    set beresp.grace = 0s;
    set beresp.keep = 0s;
    if ((beresp.status != 200 && beresp.status != 404) || beresp.http.Cache-Control ~ "(?i)no-store|private") {
        set beresp.ttl = 0s;
        set beresp.uncacheable = true;
    }
    return (deliver);
}

sub vcl_backend_error {
    if (beresp.status != 599 && bereq.retries == 0) {
        return (retry);
    }
    set beresp.http.X-Fetch-Retries = bereq.retries;
}

sub vcl_deliver {
    if (resp.status == 599) {
        # The pipe has no retry, so it goes to the proxy that has answered.
        set req.http.X-Fetch-Retries = resp.http.X-Fetch-Retries;
        return (restart);
    }
    # Only the proxy knows whether two versions share a date. Varnish would evaluate these headers again on its response.
    unset req.http.If-Modified-Since;
    unset req.http.Range;
    if (resp.http.X-Fetch-Encoding) {
        set resp.http.Content-Encoding = resp.http.X-Fetch-Encoding;
        unset resp.http.X-Fetch-Encoding;
    }
    # Varnish does not store this header.
    if (!obj.uncacheable && resp.status == 200) {
        set resp.http.Accept-Ranges = "bytes";
    }
    set resp.http.X-Cache-Status = "MISS";
    if (obj.hits > 0) {
        set resp.http.X-Cache-Status = "HIT";
    }
    # The entry is current until it is purged, so a browser may keep it for its whole max-age.
    unset resp.http.Age;
    if (!obj.uncacheable) {
        set resp.http.Date = now;
    }
}
