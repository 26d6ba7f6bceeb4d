package control

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/pkg/v3/netutil"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
)

// etcd derives the IDs of a cluster and its members from their addresses and a token. With a fixed token,
// a member that kept its directory through a restore would be accepted, and could win an election with its
// old log. Members with empty directories therefore elect a random token before they start etcd.

const (
	ballotPath            = "/ecstore/ballot"
	bootstrapPollInterval = 50 * time.Millisecond
	bootstrapPollTimeout  = time.Second
)

// ballot is what a member publishes on its peer address until it starts etcd.
type ballot struct {
	Proposal string `json:"proposal"`
	// Vote never changes once it is set, so at most one token gets a majority.
	Vote string `json:"vote,omitempty"`
}

// tokenElection is one member's part in the election.
type tokenElection struct {
	config  *embed.Config
	members types.URLsMap
	client  http.Client
	ballot  atomic.Pointer[ballot]
	// tokens has every token seen, by the etcd cluster ID that it yields.
	tokens map[string]string
}

// chooseInitialCluster sets the token or the cluster state of config, if its directory is empty. It waits
// for a majority of members with empty directories, or for a running cluster that lacks only this member's start.
func chooseInitialCluster(ctx context.Context, config *embed.Config) (err error) {
	if !config.IsNewCluster() || wal.Exist(datadir.ToWALDir(config.Dir)) {
		return nil
	}
	e := &tokenElection{config: config, tokens: map[string]string{}}
	if e.members, err = types.NewURLsMap(config.InitialCluster); err != nil {
		return err
	}
	own := config.AdvertisePeerUrls[0]
	if isListed, err := netutil.URLStringsEqual(ctx, zap.NewNop(), []string{own.String()}, e.members[config.Name].StringSlice()); !isListed {
		return fmt.Errorf("the member list does not contain %s=%s: %w", config.Name, own.Host, err)
	}
	if e.client.Transport, err = transport.NewTransport(config.PeerTLSInfo, bootstrapPollTimeout); err != nil {
		return err
	}
	defer e.client.CloseIdleConnections()
	serverTLS, err := config.PeerTLSInfo.ServerConfig()
	if err != nil {
		return err
	}
	listener, err := tls.Listen("tcp", config.ListenPeerUrls[0].Host, serverTLS)
	if err != nil {
		return err
	}
	defer listener.Close()
	e.ballot.Store(&ballot{Proposal: rand.Text()})
	mux := http.NewServeMux()
	mux.HandleFunc(ballotPath, func(w http.ResponseWriter, _ *http.Request) { json.NewEncoder(w).Encode(e.ballot.Load()) })
	server := &http.Server{Handler: mux, ReadHeaderTimeout: requestTimeout, ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug)}
	go server.Serve(listener)
	defer server.Close()

	slog.Info("waiting for a majority of control members with empty directories")
	for {
		if isDecided, err := e.pollMembers(ctx); isDecided || err != nil {
			return err
		} else if !sleep(ctx, bootstrapPollInterval) {
			return ctx.Err()
		}
	}
}

func (e *tokenElection) pollMembers(ctx context.Context) (isDecided bool, _ error) {
	var proposals, votes []string
	for _, peerURL := range e.members.URLs() {
		var peer ballot
		if _, isRead := e.readDocument(ctx, peerURL+ballotPath, &peer); !isRead {
			if isDecided, err := e.adoptRunningCluster(ctx, peerURL); isDecided || err != nil {
				return isDecided, err
			}
		} else if proposals = append(proposals, peer.Proposal); peer.Vote != "" {
			votes = append(votes, peer.Vote)
		}
	}
	slices.Sort(votes)
	slices.Sort(proposals)
	candidates, majority := slices.Concat(votes, proposals), len(e.members)/2+1
	for _, token := range candidates {
		cluster, err := membership.NewClusterFromURLsMap(zap.NewNop(), token, e.members)
		if err != nil {
			return false, err
		}
		e.tokens[cluster.ID().String()] = token
	}
	if own := e.ballot.Load(); own.Vote == "" && len(proposals) >= majority {
		e.ballot.Store(&ballot{own.Proposal, candidates[0]})
	}
	token, isDecided := countVotes(votes, len(e.members))
	if isDecided {
		e.config.InitialClusterToken = token
	}
	return isDecided, nil
}

// countVotes returns the token with a majority or, if all members have voted and none has one, the lowest. votes is sorted.
func countVotes(votes []string, memberCount int) (token string, isDecided bool) {
	for index := memberCount / 2; index < len(votes); index++ {
		if votes[index] == votes[index-memberCount/2] {
			return votes[index], true
		}
	}
	if len(votes) == memberCount {
		return votes[0], true
	}
	return "", false
}

// adoptRunningCluster decides for the cluster of the member at peerURL, if that has started etcd.
func (e *tokenElection) adoptRunningCluster(ctx context.Context, peerURL string) (isDecided bool, _ error) {
	var members []membership.Member
	header, isRead := e.readDocument(ctx, peerURL+"/members", &members)
	index := slices.IndexFunc(members, func(member membership.Member) bool { return member.Name == e.config.Name })
	if !isRead || index < 0 {
		return false, nil
	}
	if len(members[index].ClientURLs) > 0 {
		return false, fmt.Errorf("%s is empty, but the member at %s has state from an earlier run of this member: "+
			"replace this one with `ecstore control member`, or empty the directories of all members and restore a backup", e.config.Dir, peerURL)
	}
	if token, found := e.tokens[header.Get("X-Etcd-Cluster-ID")]; found {
		e.config.InitialClusterToken = token
		return true, nil
	}
	// etcd lets a member join without the token once the cluster has had a leader.
	var versions version.Versions
	if _, isRead := e.readDocument(ctx, peerURL+"/version", &versions); !isRead || versions.Cluster == "not_decided" {
		return false, nil
	}
	e.config.ClusterState = embed.ClusterStateFlagExisting
	return true, nil
}

func (e *tokenElection) readDocument(ctx context.Context, url string, document any) (_ http.Header, isRead bool) {
	ctx, cancel := context.WithTimeout(ctx, bootstrapPollTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, false
	}
	response, err := e.client.Do(request)
	if err != nil {
		return nil, false
	}
	defer response.Body.Close()
	return response.Header, response.StatusCode == http.StatusOK && json.NewDecoder(response.Body).Decode(document) == nil
}
