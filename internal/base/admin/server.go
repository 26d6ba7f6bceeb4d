// Package admin is the HTTP server for health checks, metrics and profiles that every role runs on
// its admin address, and the client for it. It is read-only, and only profiles are authenticated.
package admin

import (
	"crypto/hmac"
	"encoding/json"
	"net"
	"net/http"
	"net/http/pprof"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// Headers of a /healthz response.
const (
	nameHeader       = "X-Ecstore-Name"
	mapVersionHeader = "X-Ecstore-Map-Version"
)

// Options holds what a process publishes. The functions must be safe for concurrent use.
type Options struct {
	Name    string
	Metrics prometheus.Gatherer
	// ProfileToken is the HTTP Basic password of /debug/pprof/. If it is empty, no profile is served.
	ProfileToken string
	// GetMapVersion returns the version of the cluster map in use.
	GetMapVersion func() uint64
	// CheckReady returns the reason why the process cannot serve requests, or nil.
	CheckReady func() error
	// GetStatus returns the value that /status encodes as JSON.
	GetStatus func() any
}

// Start serves on listener until the returned server is closed.
func Start(listener net.Listener, options Options) *http.Server {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(nameHeader, options.Name)
		w.Header().Set(mapVersionHeader, strconv.FormatUint(options.GetMapVersion(), 10))
		w.Write([]byte("ok\n"))
	})
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if err := options.CheckReady(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		w.Write([]byte("ready\n"))
	})
	mux.HandleFunc("GET /status", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(options.GetStatus())
	})
	mux.Handle("GET /metrics", promhttp.HandlerFor(options.Metrics, promhttp.HandlerOpts{}))
	profiles := http.NewServeMux()
	profiles.HandleFunc("/debug/pprof/", pprof.Index)
	profiles.HandleFunc("/debug/pprof/profile", pprof.Profile)
	profiles.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	profiles.HandleFunc("/debug/pprof/trace", pprof.Trace)
	mux.HandleFunc("/debug/pprof/", func(w http.ResponseWriter, r *http.Request) {
		if _, password, _ := r.BasicAuth(); password != "" && hmac.Equal([]byte(password), []byte(options.ProfileToken)) {
			profiles.ServeHTTP(w, r)
			return
		}
		w.Header().Set("WWW-Authenticate", `Basic realm="profiles"`)
		http.Error(w, "profiles require the password that `ecstore profile-token` prints", http.StatusUnauthorized)
	})
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute}
	go server.Serve(listener)
	return server
}
