package demo

import (
	"context"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"ecstore/internal/base/admin"
	"ecstore/internal/tools/bench/faults"
	"ecstore/internal/tools/clusterfile"
	"ecstore/internal/tools/demo/terrain"
)

//go:embed web
var webFiles embed.FS

// demoState is the response to GET /api/state. web/app.js declares the same fields.
type demoState struct {
	// StartTime distinguishes two runs of the demo on one port.
	StartTime      time.Time     `json:"startTime"`
	BucketURLs     []string      `json:"bucketUrls"`
	MaxZoom        int           `json:"maxZoom"`
	UploadCount    int64         `json:"uploadCount"`
	TagUpdateCount int64         `json:"tagUpdateCount"`
	FailureCount   int64         `json:"failureCount"`
	Servers        []serverState `json:"servers"`
	Fault          faultState    `json:"fault"`
}

type serverState struct {
	Name string `json:"name"`
	// Condition is "up", "lagging", "down" or "catching-up".
	Condition         string `json:"condition"`
	UnsettledKeyCount int64  `json:"unsettledKeyCount"`
}

// pageServer serves the page and its API. Tiles never pass through it.
type pageServer struct {
	hosts     [2]string
	endpoints []string
	publisher *publisher
	faults    *faultRunner
}

// newHandler returns the routes. Faults end with ctx.
func (s *pageServer) newHandler(ctx context.Context) http.Handler {
	mux := http.NewServeMux()
	pageFiles, _ := fs.Sub(webFiles, "web") // fails only for an invalid name
	mux.Handle("GET /", http.FileServerFS(pageFiles))
	mux.HandleFunc("GET /api/state", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(s.collectState(r.Context()))
	})
	mux.HandleFunc("POST /api/faults/{kind}", func(w http.ResponseWriter, r *http.Request) {
		fault, found := faultsByKind[faults.Kind(r.PathValue("kind"))]
		if !found {
			http.NotFound(w, r)
		} else if slices.ContainsFunc(s.collectState(r.Context()).Servers, func(server serverState) bool { return server.Condition != "up" }) {
			http.Error(w, "a fault can start only while every server is up", http.StatusConflict)
		} else if err := s.faults.startFault(ctx, fault); errors.Is(err, errFaultActive) {
			http.Error(w, err.Error(), http.StatusConflict)
		} else if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		}
	})
	return s.restrictToOwnPage(mux)
}

// restrictToOwnPage keeps other sites in the user's browser from pressing the buttons: by a
// cross-origin request, by DNS rebinding, or through a frame.
func (s *pageServer) restrictToOwnPage(next http.Handler) http.Handler {
	next = http.NewCrossOriginProtection().Handler(next)
	contentPolicy := "default-src 'self'; img-src data:; frame-ancestors 'none'; connect-src 'self' " + strings.Join(s.endpoints, " ")
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !slices.Contains(s.hosts[:], r.Host) {
			http.Error(w, fmt.Sprintf("the Host header must be one of %v", s.hosts), http.StatusForbidden)
			return
		}
		w.Header().Set("Content-Security-Policy", contentPolicy)
		next.ServeHTTP(w, r)
	})
}

func (s *pageServer) collectState(ctx context.Context) demoState {
	state := demoState{
		StartTime: s.publisher.startTime, MaxZoom: terrain.MaxZoom, Fault: s.faults.getState(), Servers: make([]serverState, len(s.faults.servers)),
		UploadCount: s.publisher.uploadCount.Load(), TagUpdateCount: s.publisher.tagUpdateCount.Load(), FailureCount: s.publisher.failureCount.Load(),
	}
	for _, endpoint := range s.endpoints {
		state.BucketURLs = append(state.BucketURLs, endpoint+"/"+bucketName)
	}
	var probes sync.WaitGroup
	for index, server := range s.faults.servers {
		probes.Go(func() { state.Servers[index] = probeServer(ctx, server, state.Fault) })
	}
	probes.Wait()
	return state
}

// probeServer asks the server itself, except for a lag, which delays only its RPC replies.
func probeServer(ctx context.Context, server *clusterfile.Process, fault faultState) serverState {
	address, _ := server.LookupFlag("--admin-address")
	status, err := admin.GetStorageStatus(ctx, address)
	if err != nil {
		return serverState{Name: server.ID, Condition: "down"}
	}
	state := serverState{server.ID, "up", status.UnsettledKeys}
	switch {
	case status.VoterPartitions < status.Partitions:
		state.Condition = "catching-up"
	case fault.Kind == faults.Lag && fault.Phase == "active" && slices.Contains(fault.Servers, server.ID):
		state.Condition = "lagging"
	}
	return state
}
