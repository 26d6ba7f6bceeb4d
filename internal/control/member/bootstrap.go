package member

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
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
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.uber.org/zap"

	"ecstore/internal/base/fsutil"
	"ecstore/internal/base/interruptible"
	"ecstore/internal/control"
)

// etcd derives the IDs of a cluster and its members from their addresses and a token. With a fixed token,
// a member that kept its directory through a restore would be accepted, and could win an election with its
// old log. Members with empty directories therefore elect a random token before they start etcd.

const (
	// ballotFileName is in etcd's directory. A member that restarts must not vote again in the same round.
	ballotFileName        = "BALLOT"
	ballotPath            = "/ecstore/ballot"
	bootstrapPollInterval = 50 * time.Millisecond
	bootstrapPollTimeout  = time.Second
)

// ballot is what a member publishes on its peer address until it starts etcd.
type ballot struct {
	Proposal string `json:"proposal"`
	// Steps only grows, by two elements per round of Ben-Or's protocol: a vote, and then the token for which the member
	// has seen a majority of that round's votes, or "".
	Steps []string `json:"steps,omitempty"`
}

// tokenElection is one member's part in the election.
type tokenElection struct {
	config  *embed.Config
	members types.URLsMap
	// hasWAL means that etcd will ignore the result.
	hasWAL bool
	client http.Client
	ballot atomic.Pointer[ballot]
	// tokens has every token seen, by the etcd cluster ID that it yields.
	tokens map[string]string
}

func hasBallot(etcdDirectory string) bool {
	_, err := os.Stat(filepath.Join(etcdDirectory, ballotFileName))
	return err == nil
}

// removeEmptyWAL undoes a first start that was killed after etcd had created its WAL, and before raft wrote to it.
// etcd would restart from that WAL without any voter, and never elect a leader.
func removeEmptyWAL(etcdDirectory string) error {
	directory := datadir.ToWALDir(etcdDirectory)
	if !wal.Exist(directory) || readConsistentIndex(etcdDirectory) != 0 {
		return nil
	} else if state, err := wal.Verify(zap.NewNop(), directory, walpb.Snapshot{}); err != nil || state.Term != 0 {
		return nil // etcd reports a damaged WAL.
	}
	return os.RemoveAll(directory)
}

// chooseInitialCluster sets the token or the cluster state of config, if its directory is empty. It waits
// for a majority of members with empty directories, or for a running cluster that lacks only this member's start.
// A member that has never been ready takes part even with a WAL, because an empty one may need its votes to learn the token.
func chooseInitialCluster(ctx context.Context, config *embed.Config) (err error) {
	hasWAL := wal.Exist(datadir.ToWALDir(config.Dir))
	if hasWAL && !(config.IsNewCluster() && hasBallot(config.Dir)) {
		return nil
	}
	e := &tokenElection{config: config, hasWAL: hasWAL, tokens: map[string]string{}}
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
	if !config.IsNewCluster() {
		for _, peerURL := range e.members.URLs() {
			if _, _, err := e.readMembership(ctx, peerURL); err != nil {
				return err
			}
		}
		return nil
	}
	serverTLS, err := config.PeerTLSInfo.ServerConfig()
	if err != nil {
		return err
	}
	listener, err := tls.Listen("tcp", config.ListenPeerUrls[0].Host, serverTLS)
	if err != nil {
		return err
	}
	defer listener.Close()
	if err := e.loadBallot(); err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.HandleFunc(ballotPath, func(w http.ResponseWriter, _ *http.Request) { json.NewEncoder(w).Encode(e.ballot.Load()) })
	server := &http.Server{Handler: mux, ReadHeaderTimeout: control.RequestTimeout, ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug)}
	go server.Serve(listener)
	defer server.Close()

	slog.Info("waiting for a majority of control members with empty directories")
	for {
		if isDecided, err := e.pollMembers(ctx); isDecided || err != nil {
			return err
		} else if !interruptible.Sleep(ctx, bootstrapPollInterval) {
			return ctx.Err()
		}
	}
}

func (e *tokenElection) loadBallot() error {
	path := filepath.Join(e.config.Dir, ballotFileName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		e.ballot.Store(&ballot{Proposal: rand.Text()})
		return os.MkdirAll(e.config.Dir, 0o700)
	} else if err != nil {
		return err
	}
	stored, err := control.DecodeJSON[ballot]([]byte(path), data)
	e.ballot.Store(stored)
	return err
}

// publishBallot syncs a new step to disk before another member can read it.
func (e *tokenElection) publishBallot(own *ballot) error {
	if len(own.Steps) > len(e.ballot.Load().Steps) {
		if err := fsutil.WriteFile(filepath.Join(e.config.Dir, ballotFileName), []byte(control.EncodeJSON(own)), 0o600); err != nil {
			return err
		}
	}
	e.ballot.Store(own)
	return nil
}

func (e *tokenElection) pollMembers(ctx context.Context) (isDecided bool, _ error) {
	var ballots []ballot
	for _, peerURL := range e.members.URLs() {
		var peer ballot
		if _, isRead := e.readDocument(ctx, peerURL+ballotPath, &peer); !isRead {
			if isDecided, err := e.adoptRunningCluster(ctx, peerURL); isDecided || err != nil {
				return isDecided, err
			}
			continue
		}
		ballots = append(ballots, peer)
		for _, token := range append([]string{peer.Proposal}, peer.Steps...) {
			cluster, err := membership.NewClusterFromURLsMap(zap.NewNop(), token, e.members)
			if err != nil {
				return false, err
			}
			e.tokens[cluster.ID().String()] = token
		}
	}
	own, token := advanceBallot(*e.ballot.Load(), ballots, len(e.members))
	if err := e.publishBallot(&own); err != nil {
		return false, err
	} else if token != "" {
		e.config.InitialClusterToken = token
	}
	return token != "", nil
}

// advanceBallot adds a step to own once a majority of ballots has its last one. It returns the elected token, or "".
func advanceBallot(own ballot, ballots []ballot, memberCount int) (_ ballot, token string) {
	stepCount := len(own.Steps)
	var proposals, lastSteps []string
	for _, peer := range ballots {
		proposals = append(proposals, peer.Proposal)
		if stepCount == 0 {
			lastSteps = append(lastSteps, "")
		} else if len(peer.Steps) >= stepCount {
			lastSteps = append(lastSteps, peer.Steps[stepCount-1])
		}
	}
	if len(lastSteps) <= memberCount/2 {
		return own, ""
	}
	next := findMajorityToken(lastSteps, memberCount)
	if stepCount%2 == 0 {
		if next != "" {
			return own, next
		}
		// lastSteps has at most one token, which another member may have elected.
		next = cmp.Or(slices.Max(lastSteps), slices.Min(proposals))
	}
	own.Steps = append(slices.Clip(own.Steps), next)
	return own, ""
}

// findMajorityToken returns "" if no token has a majority.
func findMajorityToken(tokens []string, memberCount int) string {
	slices.Sort(tokens)
	for index := memberCount / 2; index < len(tokens); index++ {
		if tokens[index] == tokens[index-memberCount/2] {
			return tokens[index]
		}
	}
	return ""
}

// readMembership reports whether the member at peerURL has started etcd and lists this member. It fails if this
// member has run before: raft would then expect it to have a log.
func (e *tokenElection) readMembership(ctx context.Context, peerURL string) (clusterID string, isListed bool, _ error) {
	var members []membership.Member
	header, isRead := e.readDocument(ctx, peerURL+"/members", &members)
	// A member that `control member add` has announced has no name yet.
	index := slices.IndexFunc(members, func(member membership.Member) bool {
		return member.Name == e.config.Name || slices.Contains(member.PeerURLs, e.members[e.config.Name][0].String())
	})
	if !isRead || index < 0 {
		return "", false, nil
	}
	if len(members[index].ClientURLs) > 0 {
		return "", true, fmt.Errorf("%s is empty, but the member at %s has state from an earlier run of this member: "+
			"replace this one with `ecstore control member`, or empty the directories of all members and restore a backup", e.config.Dir, peerURL)
	}
	return header.Get("X-Etcd-Cluster-ID"), true, nil
}

// adoptRunningCluster decides for the cluster of the member at peerURL, if that has started etcd.
func (e *tokenElection) adoptRunningCluster(ctx context.Context, peerURL string) (isDecided bool, _ error) {
	clusterID, isListed, err := e.readMembership(ctx, peerURL)
	if e.hasWAL {
		return isListed, nil
	} else if err != nil || !isListed {
		return false, err
	}
	if token, found := e.tokens[clusterID]; found {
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
