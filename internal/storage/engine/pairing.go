package engine

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"ecstore/internal/base/format"
	"ecstore/internal/storage/engine/diskio"
)

// A store deletes the segments that its index does not know, so neither of its two directories may ever be opened with a
// wrong or empty partner. Both therefore carry one random ID, and Open compares the two before it changes anything.

const (
	// The data directory has the ID in flashIDFileName, and the flash directory in pairingFileName.
	flashIDFileName = "FLASH"
	pairingFileName = "PAIRING"
	// pairedFormat is the format file of a data directory whose index is on flash. Writing it commits a conversion, and every
	// earlier release refuses it. The flash directory has the format of the store.
	pairedFormat = "ecstore store format 4 with a flash directory\n"
	// replaceFlashFileName, in the data directory, is the operator's permission to rebuild the store on an empty flash directory.
	replaceFlashFileName = "REPLACE_FLASH"
)

var (
	// convertedNames are copied to the flash directory, and then deleted from the data directory with discardedNames.
	convertedNames = []string{indexDirectoryName, stateDirectoryName, salvagedStateDirectoryName, damagedIndexDirectoryName}
	discardedNames = []string{damagedStateDirectoryName}
	// ignoredFlashNames may be in a flash directory that counts as empty.
	ignoredFlashNames = []string{lockFileName, pairingFileName + diskio.TemporarySuffix, "lost+found"}
)

// pairing is the state of the two directories of a store.
type pairing struct {
	data, flash diskio.Directory
	// isConverted says that data has pairedFormat, and hasSameID that flash belongs to it. Without that, flash is empty.
	isConverted, hasSameID bool
	replacesFlash          bool
}

// inspectPairing changes nothing. It returns ErrPairing unless the directories of options belong together, or can be paired.
func inspectPairing(options *Options) (p pairing, _ error) {
	p.data, p.flash = diskio.Directory{FS: options.FS, Path: options.Directory}, diskio.Directory{FS: options.FS, Path: options.FlashDirectory}
	dataFormat, _, formatErr := p.data.ReadFile(formatFileName)
	_, isFlashDirectory, pairingErr := p.data.ReadFile(pairingFileName)
	p.isConverted = dataFormat == pairedFormat
	switch err := errors.Join(formatErr, pairingErr); {
	case err != nil:
		return p, err
	case isFlashDirectory:
		return p, fmt.Errorf("%w: directory=%q is a flash directory, and cannot be the data directory", ErrPairing, p.data.Path)
	case options.FlashDirectory != "":
		return p, p.inspectFlash(options.InitialFormat)
	case p.isConverted:
		return p, fmt.Errorf("%w: the index of directory=%q is in a flash directory, and none is configured", ErrPairing, p.data.Path)
	}
	return p, nil
}

func (p *pairing) inspectFlash(requiredFormat format.Version) (err error) {
	names, err := p.flash.FS.List(p.flash.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: flash_directory=%q does not exist; mount its device, or create it for a first use", ErrPairing, p.flash.Path)
	}
	expectedID, _, expectedErr := p.data.ReadFile(flashIDFileName)
	actualID, hasID, actualErr := p.flash.ReadFile(pairingFileName)
	_, mayReplace, replaceErr := p.data.ReadFile(replaceFlashFileName)
	if err := errors.Join(err, expectedErr, actualErr, replaceErr); err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return slices.Contains(ignoredFlashNames, name) })
	p.hasSameID, p.replacesFlash = hasID && actualID == expectedID, mayReplace && p.isConverted && !slices.Contains(names, formatFileName)
	switch {
	// Only a committed conversion creates the segment directory on flash.
	case hasID && (!p.hasSameID || !p.isConverted && slices.Contains(names, segmentDirectoryName)):
		return fmt.Errorf("%w: flash_directory=%q belongs to another data directory than %q; mount both devices, or empty the flash directory if its hard disk is lost",
			ErrPairing, p.flash.Path, p.data.Path)
	case !hasID && len(names) != 0:
		return fmt.Errorf("%w: flash_directory=%q contains %q and no %s file, but must be empty for a first use", ErrPairing, p.flash.Path, names[0], pairingFileName)
	case p.isConverted && !p.replacesFlash && (!hasID || !slices.Contains(names, formatFileName) && p.hasBulkSegments()):
		return fmt.Errorf("%w: flash_directory=%q lacks the store of directory=%q; mount its device, or create the file %q if that device is lost",
			ErrPairing, p.flash.Path, p.data.Path, p.data.GetPath(replaceFlashFileName))
	case p.isConverted:
		return nil
	}
	version, err := readFormat(p.data)
	version = max(version, requiredFormat)
	if err == nil && version < format.Version4 {
		return fmt.Errorf("%w: a flash directory needs cluster version %d, and version=%d is in use; finish the upgrade first", ErrPairing, format.Version4, version)
	}
	return err
}

// hasBulkSegments is also true if they cannot be listed.
func (p *pairing) hasBulkSegments() bool {
	names, err := p.data.FS.List(p.data.GetPath(segmentDirectoryName))
	return len(names) != 0 || err != nil && !errors.Is(err, fs.ErrNotExist)
}

// pairDirectories leaves the index, if there is one, in the flash directory. It requires the locks of both directories, and
// can be repeated after a crash at any step.
func pairDirectories(options *Options) error {
	p, err := inspectPairing(options)
	if err != nil {
		return err
	}
	if !p.hasSameID {
		// A new ID makes any previous flash directory foreign.
		id := rand.Text() + "\n"
		if err := p.data.WriteFile(flashIDFileName, id); err != nil {
			return err
		}
		if err := p.flash.WriteFile(pairingFileName, id); err != nil {
			return err
		}
	}
	switch {
	case !p.isConverted:
		options.Logger.Info("moving the index to the flash directory", "directory", p.data.Path, "flash_directory", p.flash.Path)
		err = p.convertStore()
	case p.replacesFlash:
		err = requestRebuild(p.flash, errors.New("the flash directory was replaced"))
		if err == nil {
			err = writeFormat(p.flash, max(options.InitialFormat, format.Version4))
		}
	}
	if _, isReadOnly := options.FS.(diskio.ReadOnlyFS); err != nil || isReadOnly {
		return err
	}
	return p.cleanDataDirectory()
}

// convertStore leaves the data directory a complete store until its last step, so it begins again with a new copy.
func (p *pairing) convertStore() error {
	fileSystem := p.data.FS
	for _, name := range append([]string{formatFileName, rebuildFileName}, convertedNames...) {
		if err := fileSystem.RemoveAll(p.flash.GetPath(name)); err != nil {
			return err
		}
		if err := diskio.CopyTree(fileSystem, p.data.GetPath(name), p.flash.GetPath(name)); err != nil {
			return fmt.Errorf("copy %q to flash_directory=%q: %w", name, p.flash.Path, err)
		}
	}
	if err := diskio.SyncDirectory(fileSystem, p.flash.Path); err != nil {
		return err
	}
	return p.data.WriteFile(formatFileName, pairedFormat)
}

// cleanDataDirectory deletes what the flash directory has replaced, and hands it the request of a rebuild.
func (p *pairing) cleanDataDirectory() error {
	// A process crash may have left entries that are not yet durable, such as the one that commits the conversion.
	if err := errors.Join(diskio.SyncDirectory(p.flash.FS, p.flash.Path), diskio.SyncDirectory(p.data.FS, p.data.Path)); err != nil {
		return err
	}
	cause, isRequested, err := p.data.ReadFile(rebuildFileName)
	if isRequested && err == nil {
		err = requestRebuild(p.flash, errors.New(cause))
	}
	if err != nil {
		return err
	}
	for _, name := range slices.Concat([]string{rebuildFileName, replaceFlashFileName}, convertedNames, discardedNames) {
		if err := p.data.FS.RemoveAll(p.data.GetPath(name)); err != nil {
			return err
		}
	}
	return diskio.SyncDirectory(p.data.FS, p.data.Path)
}
