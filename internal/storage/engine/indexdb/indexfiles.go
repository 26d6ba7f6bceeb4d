package indexdb

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// obsoleteTables defers the removal of tables while several instances of an index are open, because the readers of a
// fenced one may still open them. Pebble reuses the number of no file that exists.
type obsoleteTables struct {
	mutex         sync.Mutex
	instanceCount int
	paths         []string
}

func (o *obsoleteTables) addInstance() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.instanceCount++
}

// cancelInstance follows a failed opening. The fenced instance then stays current, and the next one finds the tables again.
func (o *obsoleteTables) cancelInstance() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.instanceCount, o.paths = o.instanceCount-1, nil
}

func (o *obsoleteTables) removeInstance(fileSystem vfs.FS) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.instanceCount--
	if o.instanceCount <= 1 {
		for _, path := range o.paths {
			_ = fileSystem.Remove(path) // The next instance removes a table that remains.
		}
		o.paths = nil
	}
}

// deferRemoval reports whether removeInstance will remove path.
func (o *obsoleteTables) deferRemoval(path string) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.instanceCount > 1 {
		o.paths = append(o.paths, path)
	}
	return o.instanceCount > 1
}
