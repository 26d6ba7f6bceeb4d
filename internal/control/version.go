package control

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"ecstore/internal/base/format"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

// ReadRequiredVersion returns the value of VersionKey, or version 1 if the key is absent.
func (d Database) ReadRequiredVersion(ctx context.Context) (format.Version, error) {
	response, err := d.ReadKeys(ctx, VersionKey)
	if err != nil || len(response.Kvs) == 0 {
		return format.Version1, err
	}
	return DecodeVersion(response.Kvs[0].Value)
}

// DecodeVersion parses the value of VersionKey.
func DecodeVersion(value []byte) (format.Version, error) {
	version, err := strconv.ParseUint(string(value), 10, 16)
	if err != nil {
		return 0, fmt.Errorf("decode %s: %w", VersionKey, err)
	}
	return format.Version(version), nil
}

// validateMapChange refuses what the cluster version does not allow. No holder changes below version 3, at which the holders
// begin to vote on each epoch.
func validateMapChange(current, next *placement.Map) error {
	if err := next.Validate(); err != nil || next.ClusterVersion == format.Latest {
		return err
	}
	hasSameHolders := slices.EqualFunc(current.Partitions, next.Partitions, func(a, b protocol.Assignment) bool { return a.Nodes == b.Nodes })
	if next.ClusterVersion < format.Version3 && (!hasSameHolders || len(next.Moves) > len(current.Moves)) {
		return next.ClusterVersion.Require(format.Version3, "moving a slot")
	}
	decoded, err := placement.Decode(next.Encode())
	if err == nil && !decoded.HasSameContent(next) {
		return next.ClusterVersion.Require(format.Latest, "this change of the map")
	}
	return err
}
