package history

import (
	"errors"

	"ecstore/internal/base/mutation"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
)

// DiscardHead implements object.VersionStore.DiscardHead.
func (h *History) DiscardHead(headers string) (protocol.HistoryID, error) {
	envelope := protocol.Envelope{IsHidden: true}
	id, err := h.Replace(Replacement{
		Versioning: object.Versioning{MayDiscard: true},
		Write: func(condition *change.Condition) error {
			return h.Keys.WriteHidden(h.HeadKey, envelope, headers, condition)
		},
	})
	if _, isRefusal := errors.AsType[protocol.Refusal](err); !isRefusal || errors.Is(err, protocol.ErrUndecided) || !h.isHeadLost() {
		return id, err
	}
	// No conditional write can replace a head whose state cannot be established, so this write races with none.
	envelope.HistoryID, err = h.chooseIDWithoutHead()
	if err != nil {
		return protocol.HistoryID{}, err
	}
	return envelope.HistoryID, h.Keys.WriteHidden(h.HeadKey, envelope, headers, nil)
}

// ChooseIDAfterLoss implements object.VersionStore.ChooseIDAfterLoss.
func (h *History) ChooseIDAfterLoss() (protocol.HistoryID, error) {
	if !h.isHeadLost() {
		return protocol.HistoryID{}, object.ErrUnavailable
	}
	return h.chooseIDWithoutHead()
}

func (h *History) chooseIDWithoutHead() (protocol.HistoryID, error) {
	wallNanos, err := h.Keys.ReadClock(h.HeadKey)
	if err != nil {
		return protocol.HistoryID{}, err
	}
	id := protocol.HistoryID{Nanos: wallNanos, Nonce: h.Keys.GenerateNonce() | 1}
	err = h.visitEntries(maxID, func(newest *object.Info) bool {
		id.Nanos = chooseIDNanos(getListedID(newest), wallNanos)
		return false
	})
	return id, err
}

func (h *History) isHeadLost() bool {
	return errors.Is(h.Keys.VerifyBytes(h.HeadKey), ErrLost) || mutation.IsDisabled("only a lost head is discarded")
}
