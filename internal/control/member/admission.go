package member

import (
	"cmp"
	"context"
	"net"
	"strconv"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"ecstore/internal/base/format"
	"ecstore/internal/control"
	"ecstore/internal/placement"
)

// clientFilter keeps two kinds of process away from a member's keys: one that is too old, which would
// ignore or erase newer fields, and one of another cluster with the same secret.
type clientFilter struct {
	// local bypasses the filter. It and startError are set before started is closed.
	local      control.Database
	startError error
	started    chan struct{}
	fence      *generationFence
	verifier   *databaseVerifier
	// oldClient is the host of the latest admitted request of an older version.
	oldClient atomic.Pointer[string]
}

// takeOldClient returns the host of an old process that has sent a request since the previous call, or "".
func (f *clientFilter) takeOldClient() string { return *cmp.Or(f.oldClient.Swap(nil), new(string)) }

// filterRequest is a grpc.UnaryServerInterceptor. A watch needs no filter, because it follows a read.
func (f *clientFilter) filterRequest(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	isWrite := true
	switch request := request.(type) {
	case *etcdserverpb.RangeRequest:
		isWrite = false
	case *etcdserverpb.TxnRequest:
		isWrite = !txn.IsTxnReadonly(request)
	case *etcdserverpb.PutRequest, *etcdserverpb.DeleteRangeRequest:
	default:
		return handle(ctx, request)
	}
	<-f.started
	if f.startError != nil || !f.verifier.isVerified() {
		return nil, rpctypes.ErrGRPCNoLeader // The client asks the next member.
	}
	err := f.checkVersion(ctx, isWrite)
	if err == nil {
		err = f.fence.checkGeneration(ctx, f.local, parseMapHeaders(ctx))
	}
	// A process of another cluster may read, which is how it finds that out.
	if err == nil && isWrite {
		err = f.checkClusterID(ctx)
	}
	if err != nil {
		return nil, err
	}
	return handle(ctx, request)
}

// parseMapHeaders returns the map of the sender, without its nodes and partitions. A missing header yields a zero field.
func parseMapHeaders(ctx context.Context) *placement.Map {
	version, _ := strconv.ParseUint(getHeader(ctx, control.MapVersionHeader), 10, 64)
	clusterVersion, _ := control.DecodeVersion([]byte(getHeader(ctx, control.MapFormatHeader)))
	return &placement.Map{ClusterID: getHeader(ctx, control.ClusterIDHeader), Version: version, ClusterVersion: clusterVersion}
}

func getHeader(ctx context.Context, name string) string {
	return cmp.Or(metadata.ValueFromIncomingContext(ctx, name)...)
}

func (f *clientFilter) checkVersion(ctx context.Context, isWrite bool) error {
	supported, err := control.DecodeVersion([]byte(cmp.Or(getHeader(ctx, control.VersionHeader), "1")))
	if err != nil || supported >= format.Latest {
		return err
	}
	required, err := f.local.ReadRequiredVersion(ctx)
	if err == nil && supported < required {
		return status.Errorf(codes.FailedPrecondition, "the cluster requires version %d and this ecstore supports only version %d: install the current release", required, supported)
	}
	if sender, found := peer.FromContext(ctx); found {
		host, _, _ := net.SplitHostPort(sender.Addr.String())
		f.oldClient.Store(&host)
	}
	// An empty control plane has no required version, and an old `control restore` would lose later changes.
	if err == nil && isWrite {
		_, err = f.local.ReadIdentity(ctx)
		if err == control.ErrNotInitialized {
			return status.Errorf(codes.FailedPrecondition, "the control plane is empty and has version %d, and this ecstore supports only version %d: install the current release", format.Latest, supported)
		}
	}
	return err
}

func (f *clientFilter) checkClusterID(ctx context.Context) error {
	clusterID := getHeader(ctx, control.ClusterIDHeader)
	if clusterID == "" {
		return nil
	}
	identity, err := f.local.ReadIdentity(ctx)
	if err == nil && identity.ClusterID != clusterID {
		return status.Errorf(codes.FailedPrecondition, "the process has cluster_id=%q and the control plane has %q", clusterID, identity.ClusterID)
	}
	return err
}
