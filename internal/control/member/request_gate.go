package member

import (
	"context"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
)

// requestGate ends the requests of clients before etcd stops. EtcdServer.HardStop closes the database while the gRPC
// server still runs, and a read that reaches the closed database panics.
type requestGate struct {
	// closed ends when close is called, which cancels the requests in progress.
	closed     context.Context
	markClosed context.CancelFunc
	// mutex is held for reading by each request in progress.
	mutex sync.RWMutex
}

func newRequestGate() *requestGate {
	g := new(requestGate)
	g.closed, g.markClosed = context.WithCancel(context.Background())
	return g
}

// admitRequest is a grpc.UnaryServerInterceptor. A request that the gate ends gets the error of a stopped member, so
// that its client tries another.
func (g *requestGate) admitRequest(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	if g.closed.Err() != nil {
		return nil, rpctypes.ErrGRPCStopped
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(g.closed, cancel)()
	response, err := handler(ctx, request)
	if err != nil && g.closed.Err() != nil {
		return nil, rpctypes.ErrGRPCStopped
	}
	return response, err
}

// close refuses further requests, and returns once none is in progress.
func (g *requestGate) close() {
	g.markClosed()
	g.mutex.Lock()
	defer g.mutex.Unlock()
}

// recoverRemovedStatus is a grpc.UnaryServerInterceptor. etcd runs for a second after the removal of its member, and panics
// if it is asked for its status meanwhile.
func (s *Server) recoverRemovedStatus(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (_ any, err error) {
	if _, isStatus := request.(*etcdserverpb.StatusRequest); isStatus {
		defer func() {
			if cause := recover(); cause != nil {
				<-s.filter.started
				if !s.etcd.Server.IsIDRemoved(uint64(s.etcd.Server.MemberID())) {
					panic(cause)
				}
				err = rpctypes.ErrGRPCStopped
			}
		}()
	}
	return handler(ctx, request)
}
