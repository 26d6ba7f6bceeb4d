package rpc

import "ecstore/internal/base/admission"

// GetDefaultPriority returns the priority of a message on the lane that names none.
func (l Lane) GetDefaultPriority() admission.Priority {
	return [...]admission.Priority{admission.PriorityInteractive, admission.PriorityBulk, admission.PriorityBackground}[l.getWireLane()]
}
