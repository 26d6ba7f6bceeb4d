package bucketcopy

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Inventory is a text file with one key of the source on each line. It is streamed, so its size does not affect the
// memory of a run, and it need not be sorted.
type Inventory struct{ file *os.File }

// OpenInventory checks every line of a regular file, so that a run does not find a malformed one hours after its start.
// A pipe can be read only once, and is checked during the run.
func OpenInventory(path string) (*Inventory, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	inventory := &Inventory{file}
	if err := inventory.checkLines(); err != nil {
		file.Close()
		return nil, err
	}
	return inventory, nil
}

// Close closes the file.
func (i *Inventory) Close() error { return i.file.Close() }

func (i *Inventory) checkLines() error {
	info, err := i.file.Stat()
	if err != nil || !info.Mode().IsRegular() && !info.IsDir() {
		return err
	}
	for _, err := range i.readKeys("") {
		if err != nil {
			return err
		}
	}
	_, err = i.file.Seek(0, io.SeekStart)
	return err
}

// readKeys yields the remainder of each key that starts with prefix. It skips blank lines, and ends after an error.
func (i *Inventory) readKeys(prefix string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		lines := bufio.NewScanner(transform.NewReader(i.file, unicode.BOMOverride(transform.Nop)))
		lineNumber := 1
		for ; lines.Scan(); lineNumber++ {
			line := lines.Text()
			if err := checkInventoryLine(line); err != nil {
				yield("", fmt.Errorf("%s, line %d: %.64q %w", i.file.Name(), lineNumber, line, err))
				return
			}
			key, hasPrefix := strings.CutPrefix(line, prefix)
			if strings.TrimSpace(line) != "" && hasPrefix && !yield(key, nil) {
				return
			}
		}
		if err := lines.Err(); errors.Is(err, bufio.ErrTooLong) {
			yield("", fmt.Errorf("%s, line %d: the line %w", i.file.Name(), lineNumber, errLongLine))
		} else if err != nil {
			yield("", err)
		}
	}
}

var errLongLine = fmt.Errorf("exceeds the %d bytes of a key; end each key with LF or CRLF", maxKeyLength)

func checkInventoryLine(line string) error {
	switch {
	case strings.Contains(line, "\x00"):
		return errors.New("contains NUL; save the file as UTF-8, or as UTF-16 with a byte order mark, with one key on each line")
	case !utf8.ValidString(line):
		return errors.New("is not UTF-8; save the file as UTF-8, or as UTF-16 with a byte order mark")
	case strings.Contains(line, "\r"):
		return errors.New("contains a carriage return; end each key with LF or CRLF")
	case strings.HasPrefix(line, "/") || strings.HasPrefix(line, "./"):
		// MinIO serves "a" for the key "/a", so the copy would succeed under the wrong key.
		return errors.New(`starts with "/" or "./"; write each key as the source's listing does`)
	case len(line) > maxKeyLength:
		return errLongLine
	}
	return nil
}
