package compatibility

import (
	"archive/tar"
	"compress/gzip"
	"encoding/json"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/tools/clusterfile"
)

// transientNames are the files and directories of a dev cluster that every start creates again.
var transientNames = []string{"ecstore", "logs", "faults", "tls", clusterfile.FileName}

// writeArchive stores neither owners nor times.
func writeArchive(t *testing.T, directory, path string) {
	file, err := os.Create(path)
	require.NoError(t, err)
	compressor, err := gzip.NewWriterLevel(file, gzip.BestCompression)
	require.NoError(t, err)
	writer, source := tar.NewWriter(compressor), os.DirFS(directory)
	require.NoError(t, fs.WalkDir(source, ".", func(name string, entry fs.DirEntry, err error) error {
		require.NoError(t, err)
		isTransient := slices.Contains(transientNames, entry.Name()) || filepath.Ext(name) == ".tmp"
		if isTransient && entry.IsDir() {
			return fs.SkipDir
		}
		if isTransient || entry.IsDir() {
			return nil
		}
		content, err := fs.ReadFile(source, name)
		require.NoError(t, err)
		require.NoError(t, writer.WriteHeader(&tar.Header{Name: name, Mode: 0o600, Size: int64(len(content))}))
		_, err = writer.Write(content)
		return err
	}))
	for _, closer := range []io.Closer{writer, compressor, file} {
		require.NoError(t, closer.Close())
	}
}

func extractArchive(t *testing.T, path, directory string) {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	require.NoError(t, err)
	for reader := tar.NewReader(decompressor); ; {
		header, err := reader.Next()
		if err == io.EOF {
			return
		}
		require.NoError(t, err)
		require.True(t, filepath.IsLocal(header.Name), header.Name)
		content, err := io.ReadAll(reader)
		require.NoError(t, err)
		destination := filepath.Join(directory, header.Name)
		require.NoError(t, os.MkdirAll(filepath.Dir(destination), 0o700))
		require.NoError(t, os.WriteFile(destination, content, 0o600))
	}
}

func readJSON[T any](t *testing.T, path string) (value T) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(content, &value))
	return value
}

func encodeJSON(t *testing.T, value any) []byte {
	content, err := json.Marshal(value)
	require.NoError(t, err)
	return content
}

// setJSONField replaces one field of the object in a file, and keeps the encoding of the others.
func setJSONField(t *testing.T, path, name string, value any) {
	fields := readJSON[map[string]json.RawMessage](t, path)
	require.Contains(t, fields, name)
	fields[name] = encodeJSON(t, value)
	require.NoError(t, os.WriteFile(path, encodeJSON(t, fields), 0o600))
}
