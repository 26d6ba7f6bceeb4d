package statelog

import (
	"sync"
	"sync/atomic"

	"ecstore/internal/base/codec"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/diskformat"
	"ecstore/internal/storage/engine/diskio"
)

// MaxBootCodeCount bounds the memory of a BootTable. Later boots are written out in full.
const MaxBootCodeCount = 1 << 16

// bootHintBits sizes BootTable.hints so that 3 in 4 of 600 boots have an element to themselves.
const bootHintBits = 11

// BootTable numbers the boot IDs in encoded key states, from 1. A state names 15 boots, which would
// otherwise be a third of its encoding. A code never changes, and a checkpoint includes those it uses.
type BootTable struct {
	// boots has the boot of each code, less 1. It is only appended to.
	boots atomic.Pointer[[]protocol.BootID]
	// hints is a direct-mapped cache of codes. It is indexed by the boot, because each partition has other servers in its slots.
	hints [1 << bootHintBits]atomic.Uint32

	mutex sync.Mutex
	codes map[protocol.BootID]uint32
	// storedCount codes are in the dictionary. Only the checkpointer uses it.
	storedCount int
}

func NewBootTable() *BootTable {
	t := &BootTable{codes: make(map[protocol.BootID]uint32)}
	t.boots.Store(new([]protocol.BootID))
	return t
}

func (t *BootTable) GetBoots() []protocol.BootID { return *t.boots.Load() }

// AssignCode returns the code of boot, or 0 if it has none and the table is full.
func (t *BootTable) AssignCode(boot protocol.BootID) uint32 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	code, exists := t.codes[boot]
	if !exists && len(t.codes) < MaxBootCodeCount {
		t.boots.Store(new(append(t.GetBoots(), boot)))
		code = uint32(len(t.codes) + 1)
		t.codes[boot] = code
	}
	return code
}

// getHint relies on boot IDs being random, except for their lowest bit.
func (t *BootTable) getHint(boot protocol.BootID) *atomic.Uint32 {
	return &t.hints[boot>>1%(1<<bootHintBits)]
}

// findCachedCode takes a result of GetBoots, and returns 0 unless the hint of boot has its code.
func (t *BootTable) findCachedCode(boots []protocol.BootID, boot protocol.BootID) uint32 {
	if code := t.getHint(boot).Load(); uint(code-1) < uint(len(boots)) && boots[code-1] == boot {
		return code
	}
	return 0
}

// appendBoot appends the code of boot together with one flag of the caller.
func (t *BootTable) appendBoot(buffer []byte, boot protocol.BootID, flag bool) []byte {
	code := t.findCachedCode(t.GetBoots(), boot)
	if code == 0 {
		code = t.AssignCode(boot)
		t.getHint(boot).Store(code)
	}
	buffer = codec.AppendUvarint(buffer, uint64(code)<<1|uint64(diskio.PackFlag(flag, 1)))
	if code == 0 {
		buffer = codec.AppendUint64(buffer, uint64(boot))
	}
	return buffer
}

// readBoot reverses appendBoot, given the result of GetBoots.
func readBoot(reader *diskformat.Reader, boots []protocol.BootID) (boot protocol.BootID, flag bool) {
	value := reader.ReadUvarint()
	switch code := value >> 1; {
	case code == 0:
		boot = protocol.BootID(reader.ReadUint64())
	case code <= uint64(len(boots)):
		boot = boots[code-1]
	default:
		reader.Fail("boot_code=%d exceeds count=%d", code, len(boots))
	}
	return boot, value&1 != 0
}
