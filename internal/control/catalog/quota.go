package catalog

// Quota limits the usage of a bucket. A limit of 0 means that there is none.
type Quota struct {
	MaxBytes   int64 `json:"max_bytes,omitempty"`
	MaxObjects int64 `json:"max_objects,omitempty"`
	// IsReached is the result of the control leader's latest comparison. The proxies refuse uploads while it is set.
	IsReached bool `json:"reached,omitempty"`
}

// HasLimit reports whether q limits anything.
func (q Quota) HasLimit() bool { return q.MaxBytes > 0 || q.MaxObjects > 0 }

// IsReachedBy reports whether a usage leaves no room under one of the limits.
func (q Quota) IsReachedBy(objectCount, byteCount int64) bool {
	return q.MaxObjects > 0 && objectCount >= q.MaxObjects || q.MaxBytes > 0 && byteCount >= q.MaxBytes
}
