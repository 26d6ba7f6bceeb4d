package rpc

type pacer struct{}

func (p *pacer) waitForSweep()                         {}
func (p *pacer) recordSweep(linkCount, frameCount int) {}
func (p *pacer) closeTimer()                           {}
