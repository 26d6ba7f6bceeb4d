package client

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"strconv"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/base/interruptible"
	"ecstore/internal/control"
	"ecstore/internal/protocol"
)

// ClaimFirstStart returns true exactly once in the life of the cluster for each node of the initial
// map, which may then start as a voter. It retries until it has an answer or ctx ends.
func (c *Client) ClaimFirstStart(ctx context.Context, node protocol.NodeID) (bool, error) {
	// The token recognizes an attempt of this call that succeeded but whose reply was lost.
	token := rand.Text()
	for {
		claimed, err := c.claimWithToken(ctx, node, token)
		if err == nil {
			return claimed, nil
		}
		slog.Warn("cannot claim the first start", "error", err)
		if !interruptible.Sleep(ctx, time.Second) {
			return false, errors.Join(err, ctx.Err())
		}
	}
}

func (c *Client) claimWithToken(ctx context.Context, node protocol.NodeID, token string) (bool, error) {
	response, err := c.ReadKeys(ctx, control.InitialNodeCountKey)
	if err != nil || len(response.Kvs) == 0 {
		return false, err
	}
	initialNodeCount, err := control.DecodeJSON[protocol.NodeID](response.Kvs[0].Key, response.Kvs[0].Value)
	if err != nil || node == 0 || node > *initialNodeCount {
		return false, err
	}
	key := control.FirstStartPrefix + strconv.Itoa(int(node))
	if _, err := c.Commit(ctx, []clientv3.Cmp{control.HasRevision(key, 0)}, clientv3.OpPut(key, token)); err != nil {
		return false, err
	}
	owner, _, err := c.ReadValue(ctx, key, control.ErrNotInitialized)
	return string(owner) == token, err
}

// ReportJoined states that node has caught up in the given partitions. An
// entry counts only if its epoch is still current, so the node reports again, with the current
// epoch, as long as the map shows its slot as joining.
func (c *Client) ReportJoined(ctx context.Context, node protocol.NodeID, partitions []control.PartitionEpoch) error {
	return c.sendReport(ctx, control.Report{Node: node, Joined: partitions})
}

// ReportCopied states that node has copied the slots of its planned moves in the given partitions.
// As with ReportJoined, the node reports again as long as the map shows a move without Copied.
func (c *Client) ReportCopied(ctx context.Context, node protocol.NodeID, partitions []control.PartitionEpoch) error {
	return c.sendReport(ctx, control.Report{Node: node, Copied: partitions})
}

// ReportClean states that no holder of the given partitions needs their former holders. As with
// ReportJoined, the node reports again as long as the map lists those.
func (c *Client) ReportClean(ctx context.Context, node protocol.NodeID, partitions []control.PartitionEpoch) error {
	return c.sendReport(ctx, control.Report{Node: node, Clean: partitions})
}

func (c *Client) sendReport(ctx context.Context, message control.Report) error {
	if c.GetSettings().MembershipPaused {
		return control.ErrMembershipPaused
	}
	_, err := c.Commit(ctx, nil, clientv3.OpPut(control.ReportPrefix+rand.Text(), control.EncodeJSON(message)))
	return err
}
