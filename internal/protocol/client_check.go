package protocol

// ClientChecker is an Operation that may call Client.IsDisconnected.
type ClientChecker interface {
	// GetUncheckedClient returns the client until the check that precedes the first irrevocable step, and then nil.
	GetUncheckedClient() Client
}

// GetUncheckedClient implements ClientChecker.
func (c *committer) GetUncheckedClient() Client {
	if c.committing && c.reservation == nil {
		return nil
	}
	return c.origin.Client
}

// GetUncheckedClient implements ClientChecker.
func (c *ConditionalChange) GetUncheckedClient() Client {
	if c.own != nil {
		return nil
	}
	return c.write.origin.Client
}
