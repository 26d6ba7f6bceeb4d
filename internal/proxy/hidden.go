package proxy

import (
	"fmt"
	"strings"

	"ecstore/internal/base/format"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

// checkEnvelope refuses a new marker whose envelope an older process would misread, or that hides bytes.
func (p *Proxy) checkEnvelope(marker *protocol.Marker) error {
	switch {
	case !protocol.HasEnvelope(marker.Attributes):
		return nil
	case protocol.HasHiddenFlag(marker.Attributes) && marker.Size != 0:
		return fmt.Errorf("a hidden marker must be empty, got size=%d", marker.Size)
	}
	return p.GetClusterVersion().Require(format.Version4, "a delete marker, version ID or stamp")
}

// newHiddenError returns an error that shares no memory with state, which belongs to a pooled call.
func newHiddenError(state *protocol.State) error {
	info := buildInfo(state)
	info.Attributes, info.Headers, info.Tags = strings.Clone(info.Attributes), strings.Clone(info.Headers), strings.Clone(info.Tags)
	return &object.HiddenError{Info: info}
}
