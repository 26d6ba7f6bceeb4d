package logrecord

import (
	"ecstore/internal/base/codec"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/diskformat"
)

func appendMutation(buffer []byte, m *protocol.Mutation) []byte {
	buffer = append(buffer, byte(m.Kind))
	switch m.Kind {
	case protocol.MutationCommit:
		buffer = diskformat.AppendConfirmed(diskformat.AppendState(buffer, &m.State), &m.Confirmed, &m.State.ID)
		if m.JoinEpoch != 0 || m.ChecksFence {
			buffer = codec.AppendUvarint(buffer, uint64(m.JoinEpoch))
			if m.ChecksFence {
				return codec.AppendBool(buffer, true)
			}
		}
	case protocol.MutationConfirm:
		return append(codec.AppendBool(diskformat.AppendStateID(buffer, &m.Confirmed), m.Complete), byte(m.Home))
	case protocol.MutationDropFragment:
		buffer = appendFragmentID(buffer, &m.Fragment)
		if m.KeepsLaterLanding {
			buffer = diskformat.AppendInstant(buffer, m.Fragment.Landed)
			if m.KeepsCommitted {
				return codec.AppendBool(buffer, true)
			}
		}
	case protocol.MutationMarkDamaged:
		return diskformat.AppendInstant(appendFragmentID(buffer, &m.Fragment), m.Fragment.Landed)
	case protocol.MutationBallot, protocol.MutationMergeConsensus, protocol.MutationDropConsensus:
		return diskformat.AppendConsensus(buffer, m.Consensus)
	case protocol.MutationReopen:
		return append(buffer, byte(m.Home))
	case protocol.MutationAbstain:
		return append(buffer, byte(m.Abstention))
	case protocol.MutationForget:
		buffer = diskformat.AppendStateID(buffer, &m.State.ID)
		if m.KeepsFragments {
			return codec.AppendBool(buffer, true)
		}
	}
	return buffer
}

func readMutation(reader *diskformat.Reader, m *protocol.Mutation) {
	m.Kind = protocol.MutationKind(reader.ReadUint8())
	switch m.Kind {
	case protocol.MutationCommit:
		m.State = reader.ReadState()
		m.Confirmed = reader.ReadConfirmed(&m.State.ID)
		if reader.Len() != 0 {
			m.JoinEpoch = protocol.Epoch(reader.ReadUvarint32())
			m.ChecksFence = reader.Len() != 0 && reader.ReadBool()
		}
	case protocol.MutationConfirm:
		m.Confirmed, m.Complete, m.Home = reader.ReadStateID(), reader.ReadBool(), reader.ReadSlot()
	case protocol.MutationDropFragment:
		readFragmentID(reader, &m.Fragment)
		if reader.Len() != 0 {
			m.KeepsLaterLanding, m.Fragment.Landed = true, reader.ReadInstant()
			m.KeepsCommitted = reader.Len() != 0 && reader.ReadBool()
		}
	case protocol.MutationMarkDamaged:
		readFragmentID(reader, &m.Fragment)
		m.Fragment.Landed = reader.ReadInstant()
	case protocol.MutationBallot, protocol.MutationMergeConsensus, protocol.MutationDropConsensus:
		m.Consensus = reader.ReadConsensus()
	case protocol.MutationReopen:
		m.Home = reader.ReadSlot()
	case protocol.MutationAbstain:
		m.Abstention = reader.ReadReplicaState()
	case protocol.MutationForget:
		m.State.ID = reader.ReadStateID()
		m.KeepsFragments = reader.Len() != 0 && reader.ReadBool()
	default:
		reader.Fail("unknown mutation_kind=%d", m.Kind)
	}
}
