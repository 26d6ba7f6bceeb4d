// Package format numbers the disk, control and wire formats. One number, the cluster version, decides
// which of them a cluster writes. Each version reads everything that earlier ones wrote.
package format

import (
	"errors"
	"fmt"
)

// Version identifies one set of formats.
type Version uint16

// The values are part of the formats.
const (
	Version1 Version = iota + 1
	Version2
	Version3
	Version4
	Version5
	// Latest is the version of a new cluster.
	Latest = Version5
)

// ErrUpgradePending means that a feature is unavailable until every process has been upgraded.
var ErrUpgradePending = errors.New("the cluster's upgrade has not finished; see `ecstore status`")

// Require returns ErrUpgradePending if v, the cluster version, is below the version that feature needs.
func (v Version) Require(required Version, feature string) error {
	if v >= required {
		return nil
	}
	return fmt.Errorf("%s requires cluster_version=%d, got %d: %w", feature, required, v, ErrUpgradePending)
}

// MinOperational is the lowest cluster version at which requests are served and recovery runs. Below it, a cluster
// only converts its data and raises its version.
const MinOperational = Version3

// IsOperational reports whether a cluster at version v serves requests.
func (v Version) IsOperational() bool { return v >= MinOperational }

// IsSupported reports whether this program reads and writes v.
func (v Version) IsSupported() bool { return v >= Version1 && v <= Latest }
