package wire

import (
	"time"

	"ecstore/internal/base/codec"
	"ecstore/internal/protocol"
)

func appendServerBoot(buffer []byte, boot protocol.ServerBoot) []byte {
	return codec.AppendUint64(codec.AppendUvarint(buffer, uint64(boot.Node)), uint64(boot.Boot))
}

func (r *Reader) readServerBoot() protocol.ServerBoot {
	boot := protocol.ServerBoot{Node: protocol.NodeID(r.ReadUvarint32()), Boot: protocol.BootID(r.ReadUint64())}
	if boot.Node == 0 {
		r.Fail("registration has node_id=0")
	}
	return boot
}

// appendRegistrantField appends registrant and an instant of the receiver's clock, unless registrant is zero.
func appendRegistrantField(buffer []byte, tag fieldTag, registrant protocol.ServerBoot, instant protocol.Instant) []byte {
	if registrant.Node == 0 {
		return buffer
	}
	return AppendInstant(appendServerBoot(append(buffer, byte(tag)), registrant), instant)
}

// appendRegistrationsField appends nothing if there is no registration. A server has one only at cluster version 4.
func appendRegistrationsField(buffer []byte, tag fieldTag, registrations []protocol.Registration) []byte {
	if len(registrations) == 0 {
		return buffer
	}
	buffer = codec.AppendUvarint(append(buffer, byte(tag)), uint64(len(registrations)))
	for _, registration := range registrations {
		buffer = codec.AppendUvarint(appendServerBoot(buffer, registration.ServerBoot), uint64(registration.ProbedAt))
	}
	return buffer
}

// readRegistrationsField reverses appendRegistrationsField.
func (r *Reader) readRegistrationsField(tag fieldTag) []protocol.Registration {
	if !r.takeField(tag) {
		return nil
	}
	registrations := make([]protocol.Registration, r.ReadCount("registration_count", protocol.MaxRegistrations))
	if len(registrations) == 0 {
		r.Fail("registration_count=0 in a reply with registrations")
	}
	for i := range registrations {
		registrations[i] = protocol.Registration{ServerBoot: r.readServerBoot(), ProbedAt: time.Duration(r.ReadUvarint())}
	}
	return registrations
}
