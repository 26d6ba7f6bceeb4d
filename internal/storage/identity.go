package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"ecstore/internal/base/fsutil"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine"
)

const (
	identityRecord = "identity"
	// identityFileName repeats identityRecord, which a rebuild of the index erases.
	identityFileName = "IDENTITY"
	identityLayout   = "cluster_id=%q node_id=%d"
)

// ErrNotAdded means that an empty directory has no node to take over yet.
var ErrNotAdded = errors.New("the cluster map has no node with this name, or only a removed one")

// Identity binds a data directory to one node of one cluster. Another node would report the
// directory's keys for partitions whose writes it never received.
type Identity struct {
	ClusterID string
	Node      protocol.NodeID
}

// String returns the stored form.
func (i Identity) String() string { return fmt.Sprintf(identityLayout, i.ClusterID, i.Node) }

// ReadIdentity returns what WriteIdentity has stored in directory, or else the zero value.
func ReadIdentity(directory string) (identity Identity, _ error) {
	path := filepath.Join(directory, identityFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return identity, nil
	}
	if err == nil {
		_, err = fmt.Sscanf(string(content), identityLayout, &identity.ClusterID, &identity.Node)
	}
	if err != nil {
		return identity, fmt.Errorf("read %s: %w", path, err)
	}
	return identity, nil
}

// WriteIdentity durably stores identity, with which Open has succeeded on directory.
func WriteIdentity(directory string, identity Identity) error {
	if stored, err := ReadIdentity(directory); err != nil || stored == identity {
		return err
	}
	return fsutil.CreateFile(filepath.Join(directory, identityFileName), []byte(identity.String()+"\n"), 0o600)
}

// GuessIdentity is for a directory without an identity file, which version 1 did not write. It returns the zero value unless
// the directory has a store, which may belong to a removed node. Open returns an *IdentityError if the guess is wrong.
func GuessIdentity(directory string, m *placement.Map, name string) Identity {
	entries, _ := os.ReadDir(directory) // Open reports a directory that cannot be read.
	if newest := m.FindNode(name); newest != nil && len(entries) > 0 {
		return Identity{m.ClusterID, newest.ID}
	}
	return Identity{}
}

// IdentityError means that a store has another identity than the server that opens it.
type IdentityError struct{ Stored, Expected Identity }

func (e *IdentityError) Error() string {
	return fmt.Sprintf("the data belongs to %s, but this server has %s", e.Stored, e.Expected)
}

// Resolve returns the identity of the server called name, whose directory has the identity i.
func (i Identity) Resolve(m *placement.Map, name string) (Identity, error) {
	own, newest := m.GetNode(i.Node), m.FindNode(name)
	switch {
	case i == Identity{} && (newest == nil || newest.State == placement.StateRemoved):
		return i, ErrNotAdded
	case i == Identity{}:
		return Identity{m.ClusterID, newest.ID}, nil
	case i.ClusterID != m.ClusterID:
		return i, fmt.Errorf("the directory belongs to another cluster: it has %s, and the map has cluster_id=%q", i, m.ClusterID)
	case own == nil || own.Name != name:
		return i, fmt.Errorf("the data belongs to %s, which is not the server named %q", i, name)
	case newest != own && newest.Address == own.Address:
		return i, fmt.Errorf("the data belongs to the removed node_id=%d, and node_id=%d, which has taken its name and address, needs an empty directory", own.ID, newest.ID)
	}
	return i, nil
}

// claimStore records identity in a store that has none, and otherwise compares the two.
func claimStore(disk *engine.Store, identity Identity) error {
	switch actual := string(disk.GetRecord(identityRecord)); actual {
	case identity.String():
		return nil
	case "":
		waiter := engine.NewWaiter()
		return waiter.Wait(disk.PutRecord(identityRecord, []byte(identity.String()), waiter))
	default:
		mismatch := &IdentityError{Expected: identity}
		if _, err := fmt.Sscanf(actual, identityLayout, &mismatch.Stored.ClusterID, &mismatch.Stored.Node); err != nil {
			return fmt.Errorf("decode the store's identity %q: %w", actual, err)
		}
		return mismatch
	}
}
