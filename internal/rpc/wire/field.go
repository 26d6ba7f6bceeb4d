package wire

// Each wire version is a superset of the previous one, so one decoder reads all, and an encoder produces an
// older version as long as the newer values are zero. Whoever sets such a value checks first: a
// client the cluster version, a server the version of the connection (rpc.Call.GetVersion).

// fieldTag introduces an optional field. Such fields end a message, in ascending order of
// their tags, and are omitted if they are zero. Each message type numbers its own from 1.
type fieldTag uint8

// takeField consumes tag and returns true if that field comes next. Finish rejects an unknown field.
func (r *Reader) takeField(tag fieldTag) bool { return r.SkipByte(byte(tag)) }

// appendFlagField appends a field without a value if isSet.
func appendFlagField(buffer []byte, tag fieldTag, isSet bool) []byte {
	if isSet {
		return append(buffer, byte(tag))
	}
	return buffer
}
