package object

// GetStarter is a Store whose reads need no goroutine while they wait for the storage servers.
type GetStarter interface {
	// NewGet returns a Get that has yet to begin. The caller must call its Advance until that is done.
	NewGet(request GetRequest, resumer Resumer) PendingGet
}

// PendingGet is a Get in progress.
type PendingGet interface {
	// Advance continues the Get, and may block for its admission. If it is not done, the Resumer is called once, perhaps
	// before Advance returns, and Advance must be called again after both. Otherwise result and err are those of Store.Get,
	// and the PendingGet must not be used again.
	Advance(result *Object) (isDone bool, err error)
}

// Resumer learns that a PendingGet can advance.
type Resumer interface {
	// Resume must not block.
	Resume()
}
