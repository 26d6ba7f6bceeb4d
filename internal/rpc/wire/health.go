package wire

// The messages of the control plane and of operators. Package control/health encodes MessageHealthReply.
const (
	// MessageHealth has no fields.
	MessageHealth = FirstRepairMessage + 32 + iota
	MessageHealthReply
)
