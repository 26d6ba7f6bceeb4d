package member

import (
	"context"
	"fmt"
	"log/slog"
	"strconv"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"ecstore/internal/base/format"
	"ecstore/internal/base/interruptible"
	"ecstore/internal/control"
)

// An older release cannot start on the directory of an upgraded member, but it can join with an empty one, and etcd's peer port
// cannot refuse it. It would admit old clients, and as the leader it could not read the map. The other members therefore remove it.

// memberCheckInterval bounds how long such a member stays.
const memberCheckInterval = 2 * time.Second

// addVersionHeader is a grpc.UnaryServerInterceptor. The releases before version 5 send no such header.
func (s *Server) addVersionHeader(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if !s.omitsVersionHeader {
		_ = grpc.SetHeader(ctx, metadata.Pairs(control.VersionHeader, strconv.Itoa(int(format.Latest))))
	}
	return handle(ctx, request)
}

// runMemberChecks requires that the cluster has format.Latest, and returns when ctx ends. Followers run it too, since the older member may lead.
func (s *Server) runMemberChecks(ctx context.Context) {
	peers, err := control.Dial(control.Access{Endpoints: []string{s.address}, TLS: s.credentials.NewClientTLSConfig()})
	if err != nil {
		slog.Warn("cannot check the releases of the other control members", "error", err)
		return
	}
	defer peers.Etcd.Close()
	for interruptible.Sleep(ctx, memberCheckInterval) {
		for _, member := range s.etcd.Server.Cluster().Members() {
			if member.ID == s.etcd.Server.MemberID() || len(member.ClientURLs) == 0 {
				continue
			}
			if err := s.removeIfOlder(ctx, peers, uint64(member.ID), member.ClientURLs[0]); err != nil && ctx.Err() == nil {
				slog.Warn("cannot remove a control member of an older release yet", "member", member.Name, "error", err)
			}
		}
	}
}

// removeIfOlder leaves a member that does not answer. etcd refuses a removal that would end the quorum.
func (s *Server) removeIfOlder(ctx context.Context, peers control.Database, memberID uint64, clientURL string) error {
	ctx, cancel := context.WithTimeout(ctx, control.RequestTimeout)
	defer cancel()
	var header metadata.MD
	status, err := peers.Etcd.Status(context.WithValue(ctx, control.ResponseHeaderKey{}, &header), clientURL)
	if err != nil || status.Header.MemberId != memberID || len(header.Get(control.VersionHeader)) > 0 {
		return nil
	}
	if _, err := s.local.Etcd.MemberRemove(ctx, memberID); err != nil {
		return fmt.Errorf("remove member_id=%x: %w", memberID, err)
	}
	slog.Error("removed a control member of an older release: install the current release on its machine, and add it again", "address", clientURL)
	return nil
}
