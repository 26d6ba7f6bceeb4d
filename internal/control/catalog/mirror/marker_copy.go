package mirror

import (
	"ecstore/internal/base/format"
	"ecstore/internal/object"
)

// From cluster version 4, a small entry is also the attributes of its object. Every holder has those in its marker, so
// the entry outlasts the loss of more disks than its fragments do.

// maxMarkerCopyLength covers a revocation, a new access key and a bucket without a large policy. A higher limit
// would let fewer entries fit into the reserve of a full server, because each holder stores the whole marker.
const maxMarkerCopyLength = 512

// formatMarkerCopy returns the attributes of the entry with content.
func (l *Log) formatMarkerCopy(content []byte) string {
	if len(content) > maxMarkerCopyLength || l.GetClusterVersion() < format.Version4 {
		return ""
	}
	return string(content)
}

// readMarkerCopy returns exists=false unless the marker of the entry with key is readable and has its content.
func (l *Log) readMarkerCopy(key string) (content []byte, exists bool) {
	entry, err := l.store.Get(object.GetRequest{Key: key, MetadataOnly: true})
	return []byte(entry.Attributes), err == nil && entry.Attributes != ""
}
