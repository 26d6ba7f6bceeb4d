package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

func TestElementOfVersion4IsAViolationAtVersion3(t *testing.T) {
	var storedTime, unfenced protocol.State
	storedTime.ID.Metadata[protocol.RegisterStoredTime] = protocol.NewMetadataTimestamp(1, 0)
	unfenced.ID.Metadata[protocol.RegisterDate] = protocol.NewMetadataTimestamp(0, 1<<63)
	for name, request := range map[string]protocol.Request{
		"stored time": {State: storedTime},
		"proposal":    {Consensus: &protocol.Consensus{Proposal: &protocol.Proposal{State: unfenced}}},
		"registrant":  {Registrant: protocol.ServerBoot{Node: 1}},
	} {
		c := newCluster(rand.New(rand.NewPCG(1, 0)), config{proxyCount: 1}, nil)
		c.upgrade = upgrade{startTime: time.Second}
		sent := &message{from: &c.proxies[0].process, to: &c.servers[0].process, call: &call{request: request}}
		c.checkRequestFormat(sent)
		require.Equal(t, CheckFormat, c.violation.Check, name)
		c.now, c.violation = time.Second, nil
		c.checkRequestFormat(sent)
		require.Nil(t, c.violation, name)
		c.stopTasks()
	}
}
