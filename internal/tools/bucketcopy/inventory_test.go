package bucketcopy

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

func openTestInventory(t *testing.T, content string) (*Inventory, error) {
	path := filepath.Join(t.TempDir(), "keys.txt")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return OpenInventory(path)
}

func encodeUTF16(t *testing.T, text string, order unicode.Endianness, policy unicode.BOMPolicy) string {
	encoded, err := unicode.UTF16(order, policy).NewEncoder().String(text)
	require.NoError(t, err)
	return encoded
}

func TestInventoryHasTheSameKeysInEveryEncoding(t *testing.T) {
	const unixText = "14/0/0.png\n15/0/0.png\n14/zürich 🗺.png\n"
	windowsText := strings.ReplaceAll(unixText, "\n", "\r\n")
	for name, content := range map[string]string{
		"LF":               unixText,
		"CRLF":             windowsText,
		"no final newline": strings.TrimSuffix(unixText, "\n"),
		"empty lines":      "\n" + unixText + "\r\n\n",
		"UTF-8 with BOM":   "\ufeff" + windowsText,
		"UTF-16LE":         encodeUTF16(t, windowsText, unicode.LittleEndian, unicode.UseBOM),
		"UTF-16BE":         encodeUTF16(t, unixText, unicode.BigEndian, unicode.UseBOM),
	} {
		inventory, err := openTestInventory(t, content)
		require.NoError(t, err, name)
		var keys []string
		for key, err := range inventory.readKeys("14/") {
			require.NoError(t, err, name)
			keys = append(keys, key)
		}
		require.Equal(t, []string{"0/0.png", "zürich 🗺.png"}, keys, name)
		require.NoError(t, inventory.Close())
	}
}

func TestMalformedInventoryIsRefusedWithItsLine(t *testing.T) {
	for content, expectedMessage := range map[string]string{
		"a\nz\xfcrich\n": "line 2: .* is not UTF-8",
		"a\n/b\n":        `line 2: "/b" starts with "/"`,
		"a\rb\r":         "line 1: .* contains a carriage return",
		encodeUTF16(t, "a\nb\n", unicode.LittleEndian, unicode.IgnoreBOM): "line 1: .* contains NUL",
		"a\n\n" + strings.Repeat("k", maxKeyLength+1):                     "line 3: .* exceeds the 1024 bytes",
		"a\n" + strings.Repeat("k", 1<<20):                                "line 2: .* exceeds the 1024 bytes",
	} {
		_, err := openTestInventory(t, content)
		require.Error(t, err, expectedMessage)
		require.Regexp(t, "keys.txt, "+expectedMessage, err.Error())
	}
}
